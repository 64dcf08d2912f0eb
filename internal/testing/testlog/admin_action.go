package testlog

import "github.com/kalden/kalden/evidence"

// AddAdminAction commits an action of caller under the request digest of its number.
func (l *Log) AddAdminAction(caller string, action evidence.AdminAction) {
	record := evidence.Record{Header: *l.newHeader(evidence.ComputeAdminActionDigest(action.Number)), Type: evidence.TypeAdminAction, AdminAction: &action}
	record.Caller = caller
	l.AddStored(l.RecordSigner.SignRecords([][]byte{evidence.AppendRecord(nil, &record)})[0])
}
