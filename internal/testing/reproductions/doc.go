// Package reproductions runs the scripts in testdata, each of which shows one open bug on real processes.
// A script takes the kalden binary, and exits with 0 for correct behaviour, 1 for the bug and 2 without a verdict.
package reproductions
