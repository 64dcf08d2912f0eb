// Package contention measures transfers that compete for the same money, on real processes and in the simulation.
package contention
