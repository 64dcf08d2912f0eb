package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

// addDetails gives correct details to the entries whose bit is set in mask.
func (c *fakeCluster) addDetails(mask int) {
	for index, entry := range c.entries {
		if mask>>index&1 != 0 {
			entry.Details = &kaldenv1.Entry{CounterpartyAccountIds: []string{c.accounts[1-index/2].Id}}
		}
	}
}

func TestDetailsAreCheckedWhicheverEntriesHaveThem(t *testing.T) {
	for mask := range 16 {
		for damagedIndex := -1; damagedIndex < 4; damagedIndex++ {
			cluster, options := newFakeCluster()
			cluster.addDetails(mask)
			problemCount := 0
			if damagedIndex >= 0 && cluster.entries[damagedIndex].Details != nil {
				cluster.entries[damagedIndex].Details.Reference, problemCount = "rent", 2
			}
			report, err := Run(t.Context(), options)
			require.NoError(t, err)
			require.Len(t, report.Problems, problemCount, "mask=%b damaged_index=%d", mask, damagedIndex)
		}
	}
}

func TestEachWrongDetailIsNamed(t *testing.T) {
	for field, damage := range map[string]func(*kaldenv1.Entry){
		`counterparty_account_ids="funding bob"`: func(e *kaldenv1.Entry) { e.CounterpartyAccountIds = append(e.CounterpartyAccountIds, "bob") },
		`reference="rent"`:                       func(e *kaldenv1.Entry) { e.Reference = "rent" },
		`value_date="2027-01-31"`:                func(e *kaldenv1.Entry) { e.ValueDate = "2027-01-31" },
		`original_time="2020"`:                   func(e *kaldenv1.Entry) { e.OriginalTime = "2020" },
		`reverses=3`:                             func(e *kaldenv1.Entry) { e.Reverses = 3 },
		`hold_id=4`:                              func(e *kaldenv1.Entry) { e.HoldId = 4 },
	} {
		cluster, options := newFakeCluster()
		cluster.addDetails(0b1111)
		damage(cluster.entries[1].Details)
		report, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.Regexp(t, `account "alice": transfer_id=29 with [^:]*`+field+`[^:]* is in the account but not in the log`, report.Problems)
	}
}
