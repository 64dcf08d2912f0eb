// Package logapply turns the records of a sealed log, and the refusals and cancellations beside it, back into rows.
//
// A Batch holds the mvcc operations that repeat their transactions. Staging applies batches outside any cluster,
// with the state machine that a running one uses. Neither checks a signature: the caller verifies the log.
package logapply
