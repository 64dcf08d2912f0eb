// Package calls times the calls that `kalden bench` does not, through every interface, on a local
// cluster of three nodes and one gateway. docs/reference/performance.md has the command and the results.
package calls
