// Package reproductions runs the scripts in testdata, each of which shows one bug on real processes:
// an open one in testdata/scripts, a fixed one in testdata/fixed. It does not run testdata/manual, whose scripts need idle cores.
// A script takes the kalden binary, and exits with 0 for correct behaviour, 1 for the bug and 2 without a verdict.
package reproductions
