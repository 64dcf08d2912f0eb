// Package search measures the latency of searches at two sizes of a ledger, and the cost and the lag of the index under load.
package search
