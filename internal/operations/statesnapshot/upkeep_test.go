package statesnapshot

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/network/protocol"
)

// addDay adds a snapshot with all tables.
func (f *fixture) addDay() *Snapshot {
	f.Timestamp += uint64(24 * time.Hour)
	for range 4 {
		f.addHold()
		f.reverseDeposit(f.addDeposit())
	}
	return f.addSnapshot()
}

func TestEachLostOrDamagedFileIsFoundAndRebuilt(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first := f.addDay()
	f.addDay()
	require.NoError(t, f.backup.CheckFiles(t.Context(), f.entries))
	expected := maps.Clone(f.store.files)
	for _, path := range f.store.listSnapshotPaths() {
		f.store.files[path] = append(slices.Clone(expected[path]), 0)
		require.ErrorIs(t, f.backup.CheckFiles(t.Context(), f.entries), ErrFileLost, path)
		delete(f.store.files, path)
		require.ErrorContains(t, f.backup.CheckFiles(t.Context(), f.entries), path)
		f.store.files[path] = expected[path]
	}
	hashes, err := f.newest.ListAddedFiles(first)
	require.NoError(t, err)
	for _, hash := range hashes {
		delete(f.store.files, GetFilePath(hash))
	}
	_, err = first.RebuildUntil(t.Context(), &f.manifest, f.entries[1])
	require.NoError(t, err)
	require.Equal(t, expected, f.store.files)
}

func TestCatalogNeedsTheSignatureOfACheckpointKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addSnapshot()
	hash, err := f.backup.WriteCatalog(Catalog{Entries: f.entries})
	require.NoError(t, err)
	signed := f.CheckpointSigner.SignSnapshotCatalog(hash)
	catalog, err := f.backup.OpenCatalog(signed)
	require.NoError(t, err)
	require.Equal(t, f.entries, catalog.Entries)
	signed[len(signed)-1]++
	otherSigner := evidence.CertifyKey(evidence.DeriveKey("other root"), evidence.DeriveKey("checkpoints"), evidence.PurposeCheckpoints, "checkpoints")
	for _, forged := range [][]byte{signed, signed[:70], f.CheckpointSigner.SignAttestation(hash), f.RecordSigner.SignSnapshotCatalog(hash), otherSigner.SignSnapshotCatalog(hash)} {
		_, err := f.backup.OpenCatalog(forged)
		require.ErrorIs(t, err, ErrInvalid)
	}

	f.AddKeyChange(evidence.RevokeKey(f.RootKey, f.CheckpointSigner.GetCertificate()))
	f.CheckpointSigner = evidence.CertifyKey(f.RootKey, evidence.DeriveKey("new checkpoints"), evidence.PurposeCheckpoints, "checkpoints")
	f.exportLog()
	_, err = f.newest.VerifyLaterRecords(t.Context(), f.backup.Export, catalog.KeyID, f.backup.Export.Checkpoint.Timestamp, verifier.Options{})
	require.ErrorContains(t, err, "which the log revokes")
}

// A holder of the role backup can obtain a signature for any of these.
func TestForgedSnapshotsAreRefused(t *testing.T) {
	changeAccounts := func(change func(alice *verifier.Account) (copyCount int)) func(*fixture, *Snapshot) {
		return func(f *fixture, forged *Snapshot) {
			table := forged.newTableWriter()
			err := forged.VisitAccounts(f.t.Context(), func(account *verifier.Account) error {
				position, copyCount := statetree.ComputePosition(account.Opening.AccountID), 1
				if account.Opening.AccountID == "alice" {
					copyCount = change(account)
				}
				for range copyCount {
					require.NoError(f.t, table.addRow(row{position.GetBits(0, 32), account.AppendEncoding(nil)}))
				}
				return nil
			})
			require.NoError(f.t, err)
			forged.AccountsHash, err = table.finishTable()
			require.NoError(f.t, err)
		}
	}
	for name, test := range map[string]struct {
		needsRecomputation bool
		forge              func(*fixture, *Snapshot)
	}{
		"balance":          {false, changeAccounts(func(alice *verifier.Account) int { alice.Balance++; return 1 })},
		"currency":         {false, changeAccounts(func(alice *verifier.Account) int { alice.Opening.Currency = "USD"; return 1 })},
		"omitted account":  {false, changeAccounts(func(*verifier.Account) int { return 0 })},
		"repeated account": {false, changeAccounts(func(*verifier.Account) int { return 2 })},
		"cutoff":           {false, func(_ *fixture, forged *Snapshot) { forged.CutoffTimestamp++ }},
		"tree":             {false, func(_ *fixture, forged *Snapshot) { forged.Tree.Subtrees[0][0]++ }},
		"root index":       {false, func(_ *fixture, forged *Snapshot) { forged.RootIndex++ }},
		"limit":            {true, changeAccounts(func(alice *verifier.Account) int { alice.OverdraftLimit++; return 1 })},
		"omitted holds":    {true, func(_ *fixture, forged *Snapshot) { forged.HoldsHash = "" }},
		"omitted key run":  {true, func(_ *fixture, forged *Snapshot) { forged.KeyRuns = nil }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			forged := f.addDay()
			test.forge(f, forged)
			_, err := f.backup.writeFile(protocol.EncodeJSON(forged))
			require.NoError(t, err)
			entries := []Entry{forged.GetEntry()}
			require.ErrorIs(t, f.backup.RecomputeSnapshots(t.Context(), &f.manifest, entries, func(uint64) {}), ErrDiffers)
			if !test.needsRecomputation {
				require.ErrorIs(t, f.backup.CheckFiles(t.Context(), entries), ErrInvalid)
			}
		})
	}
}

func TestDroppedSnapshotsLeaveExactlyTheFilesOfKeptOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var catalog Catalog
	for range 10 {
		catalog = catalog.AddEntry(f.addDay().GetEntry())
		for range 2 {
			require.NoError(t, f.backup.RemoveDropped(catalog))
		}
	}
	require.Equal(t, []Entry{f.entries[1], f.entries[4], f.entries[7], f.entries[8], f.entries[9]}, catalog.Entries)
	require.NoError(t, f.backup.CheckFiles(t.Context(), catalog.Entries))
	require.NoError(t, f.backup.RecomputeSnapshots(t.Context(), &f.manifest, catalog.Entries, func(uint64) {}))
	var expectedPaths []string
	previous := f.backup.NewEmptySnapshot()
	for _, entry := range catalog.Entries {
		current, err := f.backup.OpenSnapshot(t.Context(), entry)
		require.NoError(t, err)
		hashes, err := current.ListAddedFiles(previous)
		require.NoError(t, err)
		for _, hash := range append(hashes, entry.Hash) {
			expectedPaths = append(expectedPaths, GetFilePath(hash))
		}
		previous = current
	}
	require.ElementsMatch(t, expectedPaths, f.store.listSnapshotPaths())
}
