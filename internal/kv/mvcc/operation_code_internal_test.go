package mvcc

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Raft logs store the codes, so a new code must follow the existing ones.
func TestCodesKeepTheirStoredValues(t *testing.T) {
	expectedNames := strings.Fields(`prewrite_request commit_request refuse_request check_request cancel_without_lock
		prewrite_add_format_1 prewrite_put prewrite_evidence resolve_lock close_range append_journal read_request
		read_account read_entries read_evidence read_journal scan read_load cancel_request record_uncommitted read_lock
		read_without_waiting prewrite_add release_debit drop_reservation await_admission freeze_period read_frozen_rows
		advance_cursor purge_period archive_rows read_archived prewrite_modified prewrite_cell read_cell put_derived_row
		commit_in_chain privileged survey replay digest_frozen_rows spill_entries number_spilled_entries archive_pages prewrite_group commit_group read_coverage`)
	for index, expectedName := range expectedNames {
		require.Equal(t, expectedName, code(index+1).String())
	}
}

func TestEveryCodeHasAConsistentDescription(t *testing.T) {
	for index, description := range operationDescriptions {
		operationCode := code(index)
		if operationCode == 0 || operationCode >= codeLimit {
			require.Zero(t, description, "code=%d", index)
			continue
		}
		require.True(t, description.name != "" && description.class != 0 && description.tables != 0, "code=%d", index)
		if operationCode.hasTrait(takesLock | decidesLock | prefetchesLock | changesPeriods) {
			require.Equal(t, classWrite, description.class, description.name)
		}
		if operationCode.hasTrait(addsAmount) {
			require.True(t, operationCode.hasTrait(takesLock) && operationCode.hasTrait(loadsAccount), description.name)
		}
	}
}

// IsUnknownWrite reports whether operation has a code or a tag of a later release.
func IsUnknownWrite(operation []byte) bool {
	var w write
	w.parseOperation(operation)
	return w.isUnknown
}
