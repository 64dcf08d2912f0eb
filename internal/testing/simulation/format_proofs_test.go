package simulation

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/proofs"
)

func TestStatementsOfStorageFormat1CanBeProved(t *testing.T) {
	r := newFixtureRun(t, 2)
	loadFixtureStores(t, r, filepath.Join("testdata/format-1", fixtureStoresFile))
	gateway, rootKey := r.AddGateway(), evidence.GetPublicKey(r.RootKey)
	require.NoError(t, r.WaitUntilReady(stageTimeout))
	var files [fixtureAccountCount][]byte
	proveAccounts := func(task *eventloop.Task) error {
		deadline := gateway.Process.Now() + stageTimeout
		if _, err := gateway.Proofs.Publish(task, proofs.Request{}, deadline, deadline); err != nil {
			return err
		}
		for index := range files {
			query := proofs.Query{AccountID: formatFixtureAccountID(index)}
			header, err := gateway.Proofs.ProveStatement(task, &query, deadline)
			if err != nil {
				return err
			}
			lines, err := gateway.Proofs.ReadLines(task, query, deadline)
			if files[index] = append(statetree.AppendLine(nil, header), lines.Text...); err != nil {
				return err
			}
		}
		return nil
	}
	require.NoError(t, r.waitForCallback("proofs", func(done func(error)) {
		gateway.Process.Post(func() { eventloop.Spawn(gateway.Process, func(task *eventloop.Task) { done(proveAccounts(task)) }) })
	}))
	exportDirectory := t.TempDir()
	exportLog(t, r, exportDirectory)
	for index, file := range files {
		report, err := verifier.VerifyExport(t.Context(), exportDirectory, verifier.Options{RootKey: rootKey, StatementAccountID: formatFixtureAccountID(index)})
		require.NoError(t, err)
		require.Equal(t, 1, report.StateRootCount)
		statement, err := statetree.VerifyProof(bytes.NewReader(file), rootKey, nil)
		require.NoError(t, err)
		require.Len(t, report.Statement.Entries, int(statement.Header.EntryCount))
		require.Equal(t, report.Statement.Balance, statement.Header.ClosingBalance)
	}
}
