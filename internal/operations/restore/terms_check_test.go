package restore_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
)

// addRecord returns the transfer ID of a committed record, whose outcome the backup learns only if isDecided.
func (c *undecidedCluster) addRecord(record evidence.Record, isDecided bool) uint64 {
	record.Header = *c.NewHeader([evidence.DigestSize]byte{0xff, byte(len(c.Leaves))})
	record.Salt[0] = 1 // A blocked amount needs a salted record.
	c.AddRecords(1, func(int) []byte { return evidence.AppendRecord(nil, &record) })
	if isDecided {
		c.page.Leaves = append(c.page.Leaves, c.Leaves[len(c.Leaves)-1])
	} else {
		c.page.UndecidedTimestamps = append(c.page.UndecidedTimestamps, record.TransferID)
	}
	return record.TransferID
}

func TestRestoreNamesRecordThatNeedsAnOmittedChangeOfTerms(t *testing.T) {
	accountID := backuptest.GetAccountID(1)
	newUpdate := func(update evidence.AccountUpdate) evidence.Record {
		update.AccountID = accountID
		return evidence.Record{Type: evidence.TypeAccountUpdate, Update: &update}
	}
	block, unblocking := newUpdate(evidence.AccountUpdate{BlockedAmount: new(int64(5)), OverdraftLimit: new(int64(0))}), newUpdate(evidence.AccountUpdate{BlockedAmount: new(int64(0))})
	hold := evidence.Record{Type: evidence.TypeHold, Hold: &evidence.Hold{
		Posting: evidence.Posting{DebitAccountID: backuptest.GetAccountID(0), CreditAccountID: accountID, Amount: 1, Currency: "EUR"}, TimeoutSeconds: 900,
	}}
	for name, records := range map[string][3]evidence.Record{
		"closing": {block, unblocking, newUpdate(evidence.AccountUpdate{Status: evidence.StatusClosed})},
		"limit":   {block, unblocking, newUpdate(evidence.AccountUpdate{OverdraftLimit: new(int64(5))})},
		"hold":    {newUpdate(evidence.AccountUpdate{Status: evidence.StatusFrozen}), newUpdate(evidence.AccountUpdate{Status: evidence.StatusOpen}), hold},
	} {
		for _, decision := range []string{"omit", "accept", "unrelated"} {
			t.Run(name+"/"+decision, func(t *testing.T) {
				c := newUndecidedCluster(t)
				c.addRecord(records[0], true)
				c.addRecord(records[1], decision == "unrelated")
				c.addImported(1, 0, false)
				dependentID := c.addRecord(records[2], true)
				c.runOnce(t)
				options := c.newAcceptingOptions(t)
				if decision != "unrelated" {
					backuptest.RequireRefusal(t.Context(), t, options, fmt.Sprintf("(transfer %d)", dependentID))
				}
				if options.AcceptsBrokenTerms = decision == "accept"; decision == "omit" {
					options.OmittedTransferIDs = []uint64{dependentID}
				}
				_, err := backuptest.RunRestore(t.Context(), options)
				require.NoError(t, err)
			})
		}
	}
}
