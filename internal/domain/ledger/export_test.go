package ledger

// GetRunningExpiryCount returns the number of expiries in flight. It requires StartExpiry.
func (l *Ledger) GetRunningExpiryCount() int { return l.expirer.runningCount }
