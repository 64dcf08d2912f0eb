package ledger

import kaldenv1 "github.com/kalden/kalden/api/kalden/v1"

// GetRunningExpiryCount returns the number of expiries in flight. It requires StartExpiry.
func (l *Ledger) GetRunningExpiryCount() int { return l.expirer.runningCount }

// OmitDetails makes a call of NewTransferCall write entries without details, as storage format 3 has them.
func OmitDetails(call Call[*kaldenv1.TransferResult]) Call[*kaldenv1.TransferResult] {
	adds := call.(*transferCall).transaction.Adds
	for index := range adds {
		adds[index].Details = nil
	}
	return call
}

// IgnoreDetails makes a call of NewListEntriesCall read the record of each entry.
func IgnoreDetails(call Call[*kaldenv1.ListEntriesResponse]) Call[*kaldenv1.ListEntriesResponse] {
	call.(*statementCall).selection.IncludesDetails = false
	return call
}
