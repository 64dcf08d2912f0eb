package restore_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/backup"
	"github.com/kalden/kalden/internal/operations/backup/backuptest"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/operations/restore"
	"github.com/kalden/kalden/internal/server/config"
)

// exemptFields gives the reason for each field of the manifest whose change does not invalidate the attestation.
var exemptFields = map[string]string{
	"LocationID":        "it reveals an accidental copy, and a forger can put an earlier state into the original location anyway",
	"LocationTimes":     "it is a part of LocationID",
	"WriteTime":         "as for LocationID",
	"Snapshots":         "it is a signature, and a restore checks the snapshots against the log",
	"SnapshotTimestamp": "it only repeats Snapshots for the status",
	"Clock":             "it has its own digest, without which a restore accepts no lead (TestEditedClockSampleConfirmsNoLead)",
	"Scan":              "only a writer reads it",
	"Revision":          "only a writer reads it",
}

// visitFields yields each field of value that is exempt or no struct.
func visitFields(value reflect.Value, prefix string, visit func(path string, field reflect.Value)) {
	for index := range value.NumField() {
		path, field := prefix+value.Type().Field(index).Name, value.Field(index)
		if field.Kind() == reflect.Struct && field.Type() != reflect.TypeFor[time.Time]() && exemptFields[path] == "" {
			visitFields(field, path+".", visit)
		} else {
			visit(path, field)
		}
	}
}

func changeValue(t *testing.T, field reflect.Value) {
	switch {
	case field.Type() == reflect.TypeFor[time.Time]():
		field.Set(reflect.ValueOf(field.Interface().(time.Time).Add(time.Second)))
	case field.CanUint():
		field.SetUint(field.Uint() + 1)
	case field.CanInt():
		field.SetInt(field.Int() + 1)
	case field.Kind() == reflect.Bool:
		field.SetBool(!field.Bool())
	case field.Kind() == reflect.String:
		field.SetString(field.String() + "0")
	case field.Kind() == reflect.Slice:
		element := reflect.New(field.Type().Elem()).Elem()
		changeValue(t, element)
		changed := reflect.Append(reflect.MakeSlice(field.Type(), 0, 1), element)
		field.Set(reflect.AppendSlice(changed, field))
	case field.Kind() == reflect.Map:
		field.Set(reflect.MakeMap(field.Type()))
		field.SetMapIndex(reflect.Zero(field.Type().Key()), reflect.Zero(field.Type().Elem()))
	case field.Kind() == reflect.Struct:
		changeValue(t, field.Field(0))
	default:
		t.Fatalf("type=%s is not supported", field.Type())
	}
}

// newOptionsWithStartTime confirms the lead of c over this machine's clock, which the attestation of an earlier release does not.
func newOptionsWithStartTime(t *testing.T, c *backuptest.AttestingCluster, store objectstore.Store) backuptest.RestoreOptions {
	options := c.NewRestoreOptions(t, store)
	options.StartTime = backupformat.ConvertTimestamp(c.Timestamp)
	return options
}

func encodeIdentities(grants ...config.Grant) []byte {
	return protocol.EncodeJSON(config.Identities{Grants: grants})
}

var (
	postGrant  = config.Grant{Name: "cards", Identity: "cards", Roles: []config.Role{config.RolePost}}
	forceGrant = config.Grant{Name: "cards", Identity: "cards", Roles: []config.Role{config.RolePost, config.RoleForce}}
)

func TestEveryManifestFieldIsAttestedOrExempt(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	stalled := &backuptest.StalledCluster{Cluster: c.Cluster, SignedCheckpoint: c.SignCheckpoint()}
	c.Service, c.Identities = stalled, encodeIdentities(postGrant)
	// The backup has unsealed outcomes, and is not attached.
	writer := c.NewWriter(c.Store)
	writer.Service = c
	for range 2 {
		c.AddTransfers(1)
		c.Timestamp, stalled.UnsealedLeaves = c.Timestamp+uint64(3*time.Second), c.Leaves[len(c.Leaves)-1:]
		_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
		require.NoError(t, err)
	}
	manifest, err := backupformat.ReadManifest(c.Store)
	require.NoError(t, err)
	require.NotEmpty(t, manifest.Unsealed.Segments)
	exemptCount := 0
	visitFields(reflect.ValueOf(&manifest).Elem(), "", func(path string, field reflect.Value) {
		original := reflect.ValueOf(field.Interface())
		defer field.Set(original)
		changeValue(t, field)
		require.NoError(t, c.Store.WriteFile(objectstore.ManifestPath, backupformat.EncodeHashedJSON(manifest)))
		_, err := restore.OpenSupply(t.Context(), c.Store, evidence.GetPublicKey(c.RootKey), false)
		if exemptFields[path] != "" {
			require.NoError(t, err, "field %s is attested, and needs no exemption", path)
			exemptCount++
		} else {
			require.Error(t, err, "field %s is neither attested nor exempt", path)
			require.Regexp(t, "--allow-unattested|is damaged|list of segments", err.Error(), path)
		}
	})
	require.Len(t, exemptFields, exemptCount)
}

func TestDigestOfStoredManifestsDoesNotChange(t *testing.T) {
	var manifest backupformat.Manifest
	require.NoError(t, json.Unmarshal([]byte(`{"format":3,"backup_id":"1","timestamp":"2","segments":["a"],"intervals":[{"min":"1","max":"2"}],"previous":"b",
		"previous_digest":"c","tree_size":"3","checkpoint":"d","min_unsealed":"4","release_limit":"5","clock":{"timestamp":"6","wall_time":"2027-01-01T00:00:00Z",
		"call_duration_ns":7},"unsealed":{"undecided_imports":{"8":"AA=="}},"base":{"timestamp":"9","tree_size":"10"},"is_fork":true,"cluster_id":"e","gateway_urls":["f"]}`), &manifest))
	require.Equal(t, "bf49d1c950f4dbfad921219c300349e4abb53f19b917028baf266bca5ec5a9c2", backupformat.ComputeHash(append(manifest.ComputeFieldsDigest(), backupformat.Manifest{}.ComputeFieldsDigest()...)))
}

func replaceIdentities(t *testing.T, store objectstore.Store, identities []byte, signed []byte) objectstore.Store {
	return backuptest.ForgeManifest(t, store, func(_ objectstore.Store, fields backuptest.JSONObject) {
		if fields["identities"] = identities; signed != nil {
			fields["attestation"] = signed
		}
	})
}

// signEarlierForm returns the attestation of c.Store without its part about the manifest, as the role backup can obtain it.
func signEarlierForm(t *testing.T, c *backuptest.AttestingCluster) []byte {
	manifest, err := backupformat.ReadManifest(c.Store)
	require.NoError(t, err)
	state, err := attestation.Open(manifest.Attestation, evidence.GetPublicKey(c.RootKey))
	require.NoError(t, err)
	state.Manifest = attestation.Manifest{}
	return c.CheckpointSigner.SignAttestation(protocol.EncodeJSON(state))
}

func TestEditedIdentitiesIssueNoCredential(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	c.Identities = encodeIdentities(postGrant)
	c.StartWriter(t)
	otherIdentity := postGrant
	otherIdentity.Identity = "other"
	for _, edited := range []config.Grant{forceGrant, otherIdentity} {
		backuptest.RequireUnattested(t, c, replaceIdentities(t, c.Store, encodeIdentities(edited), nil), edited.Identity)
		for _, signed := range [][]byte{signEarlierForm(t, c), {}} {
			options := newOptionsWithStartTime(t, c, replaceIdentities(t, c.Store, encodeIdentities(edited), signed))
			options.IsMoved, options.AllowsUnattested = true, len(signed) == 0
			for _, options.AllowsFork = range []bool{false, true} {
				backuptest.RequireRefusal(t.Context(), t, options, string(protocol.EncodeJSON(edited)))
			}
			require.ErrorContains(t, planRestore(t, options), "--accept-identities")
		}
	}
	requireRestoredGrant(t, newOptionsWithStartTime(t, c, c.Store), postGrant)
}

func requireRestoredGrant(t *testing.T, options backuptest.RestoreOptions, expected config.Grant) {
	t.Helper()
	_, err := backuptest.RunRestore(t.Context(), options)
	require.NoError(t, err)
	grant, err := options.Layout.ReadGrant(expected.Name)
	require.NoError(t, err)
	require.Equal(t, expected, grant)
}

func TestGatewayAttestsOnlyItsOwnIdentities(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	c.Identities = encodeIdentities(forceGrant)
	writer := c.NewWriter(c.Store)
	// The credentials change in the middle of the round.
	writer.Service, writer.ReadGatewayURLs = c, func() ([]string, error) {
		c.Identities = encodeIdentities(postGrant)
		return nil, nil
	}
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	options := newOptionsWithStartTime(t, c, c.Store)
	options.AllowsFork = true
	requireRestoredGrant(t, options, postGrant)
}

func TestIdentitiesOfAnEarlierReleaseAreRestoredOnceAccepted(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	c.Identities, c.LacksManifestAttestation = encodeIdentities(postGrant), true
	c.StartWriter(t)
	options := newOptionsWithStartTime(t, c, c.Store)
	options.AcceptedIdentitiesID = backupformat.ComputeHash(encodeIdentities(forceGrant))
	_, err := backuptest.RunRestore(t.Context(), options)
	require.ErrorContains(t, err, "--accept-identities")
	options.AcceptedIdentitiesID = regexp.MustCompile(`\w+$`).FindString(err.Error())
	requireRestoredGrant(t, options, postGrant)
}

func TestDirectoryOfTheOldClusterConfirmsIdentitiesAndGateways(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	c.Identities, c.LacksManifestAttestation = protocol.EncodeJSON(config.Identities{Grants: []config.Grant{postGrant}, Retired: []string{provision.AdminCredential}}), true
	c.StartWriter(t)
	options, old := newOptionsWithStartTime(t, c, c.Store), provision.Layout(t.TempDir())
	address, listen := reserveAddress(t)
	topology := options.Topology
	topology.Gateways = []provision.Member{{Name: "old", Address: address.String()}}
	require.NoError(t, old.Create(topology))
	require.NoError(t, old.Update(func(directory *provision.Directory) error { return directory.IssueCredential(postGrant) }))
	require.NoError(t, old.Update(func(directory *provision.Directory) error {
		return directory.RevokeCredential(provision.AdminCredential)
	}))
	options.RootKeyPath, options.SkipsGatewayCheck, options.IsMoved = old.GetRootKeyFile(), false, true
	// The directory is that of another cluster until it has the key of the backup's checkpoint.
	backuptest.RequireRefusal(t.Context(), t, options, "--accept-identities")
	require.NoError(t, os.WriteFile(filepath.Join(old.GetGatewayDirectory("old"), "checkpoint.key"), evidence.EncodeSigner(c.CheckpointSigner), 0o600))
	edited, later := options, options
	edited.AcceptedIdentitiesID, later.Store = "", backuptest.CopyBackup(t, c.Store)
	// These have a wider grant, no retired identity, no grant, and nothing.
	for _, identities := range [][]byte{bytes.Replace(c.Identities, []byte(`"post"`), []byte(`"post","force"`), 1), encodeIdentities(postGrant), []byte(`{"retired":["admin"]}`), nil} {
		edited.Store = replaceIdentities(t, c.Store, identities, nil)
		backuptest.RequireRefusal(t.Context(), t, edited, "--accept-identities")
	}
	requireRestoredGrant(t, options, postGrant)
	listen(16)
	later.Layout = edited.Layout + "-2"
	backuptest.RequireRefusal(t.Context(), t, later, address.String())
}

func removeField(t *testing.T, store objectstore.Store, name string) objectstore.Store {
	return backuptest.ForgeManifest(t, store, func(_ objectstore.Store, fields backuptest.JSONObject) {
		require.Contains(t, fields, name)
		delete(fields, name)
	})
}

// isRestoredAsFork reads the plan of a parallel restore of store.
func isRestoredAsFork(t *testing.T, c *backuptest.AttestingCluster, store objectstore.Store) bool {
	options := newOptionsWithStartTime(t, c, store)
	options.IsMoved = true
	require.NoError(t, planRestore(t, options))
	content, err := os.ReadFile(string(options.Layout) + ".restoring/plan.json")
	require.NoError(t, err)
	var plan struct{ IsFork bool }
	require.NoError(t, json.Unmarshal(content, &plan))
	return plan.IsFork
}

func TestEditedManifestDoesNotHideAFork(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	c.Attester.IsFork = true
	c.StartWriter(t)
	edited := removeField(t, c.Store, "is_fork")
	backuptest.RequireUnattested(t, c, edited, "is_fork")
	require.True(t, isRestoredAsFork(t, c, replaceIdentities(t, edited, nil, signEarlierForm(t, c))))
}

func TestDetachedBackupKeepsItsAttestation(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	c.StartWriter(t)
	require.NoError(t, backup.Detach(t.Context(), c.Store, c))
	report := c.RequireAttested(t)
	require.True(t, report.IsManifestAttested)
	require.False(t, report.IsAttached)
}

func TestRoundThroughAnEarlierGatewayLeavesNoStaleAttestation(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	c.StartWriter(t)
	c.LacksManifestAttestation = true
	writer := c.NewWriter(c.Store)
	writer.Service = c
	writer.ReadGatewayURLs = func() ([]string, error) { return []string{"https://added.invalid"}, nil }
	_, err := writer.RunRound(t.Context(), backup.RoundOptions{})
	require.ErrorContains(t, err, "cannot attest the manifest")
	require.True(t, c.RequireAttested(t).IsManifestAttested)
	c.AddTransfers(1)
	_, err = writer.RunRound(t.Context(), backup.RoundOptions{})
	require.NoError(t, err)
	require.False(t, c.RequireAttested(t).IsManifestAttested)
}

func TestEditedClockSampleConfirmsNoLead(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	c.StartWriter(t)
	now := backupformat.ConvertTimestamp(c.Timestamp)
	// A writer of an earlier release replaces the sample in this way.
	replaced := backuptest.ForgeManifest(t, c.Store, func(_ objectstore.Store, fields backuptest.JSONObject) {
		fields["clock"].(backuptest.JSONObject)["wall_time"] = now.Add(-time.Minute)
	})
	for _, store := range []objectstore.Store{replaced, removeField(t, c.Store, "clock")} {
		options := c.NewRestoreOptions(t, store)
		options.AllowsFork, options.GetWallTime = true, func() time.Time { return now.Add(-time.Minute) }
		backuptest.RequireRefusal(t.Context(), t, options, "--start-time")
		options.StartTime = now
		_, err := backuptest.RunRestore(t.Context(), options)
		require.NoError(t, err)
	}
}

func TestCheckpointOfARestoreDoesNotReplaceAnAttestation(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	c.StartWriter(t)
	forged, signer := removeField(t, c.Store, "attestation"), evidence.CertifyKey(c.RootKey, evidence.DeriveKey("rehearsal"), evidence.PurposeCheckpoints, "restore")
	require.NoError(t, forged.WriteFile("checkpoint", signer.SignCheckpoint(c.Tree.Size, c.Tree.ComputeRoot(nil), c.Timestamp)))
	backuptest.RequireUnattested(t, c, forged, "checkpoint")
}

func TestEditedClockSampleNeedsAStartTimeAfterTheSignedLeadHasElapsed(t *testing.T) {
	c := backuptest.NewAttestingCluster(t)
	c.StartWriter(t)
	sampleTime := backupformat.ConvertTimestamp(c.Timestamp)
	withoutLead := backuptest.ForgeManifest(t, c.Store, func(_ objectstore.Store, fields backuptest.JSONObject) {
		fields["clock"].(backuptest.JSONObject)["wall_time"] = sampleTime
	})
	for _, age := range []time.Duration{time.Minute, 48 * time.Hour} {
		for _, store := range []objectstore.Store{withoutLead, removeField(t, c.Store, "clock")} {
			options := c.NewRestoreOptions(t, store)
			options.AllowsFork, options.GetWallTime = true, func() time.Time { return sampleTime.Add(age) }
			backuptest.RequireRefusal(t.Context(), t, options, "--start-time")
			options.StartTime = sampleTime.Add(age)
			_, err := backuptest.RunRestore(t.Context(), options)
			require.NoError(t, err)
		}
	}
}

func TestBackupWithoutIdentitiesIssuesNoRevokedAdmin(t *testing.T) {
	c := backuptest.NewCluster(3)
	store := c.WriteBackup(t)
	old, topology := provision.Layout(t.TempDir()), c.NewRestoreOptions(t, store).Topology
	require.NoError(t, old.Create(topology))
	require.NoError(t, os.WriteFile(filepath.Join(old.GetGatewayDirectory(topology.Gateways[0].Name), "checkpoint.key"), evidence.EncodeSigner(c.CheckpointSigner), 0o600))
	require.NoError(t, old.Update(func(directory *provision.Directory) error { return directory.IssueCredential(postGrant) }))
	newOptions := func(rootKeyPath string) backuptest.RestoreOptions {
		options := c.NewRestoreOptions(t, store)
		options.AllowsFork, options.AcceptedIdentitiesID, options.RootKeyPath = true, "", rootKeyPath
		return options
	}
	backuptest.RequireRefusal(t.Context(), t, newOptions(""), "--accept-identities")
	backuptest.ConvertToFormat1(t, store)
	backuptest.RequireRefusal(t.Context(), t, newOptions(""), "--accept-identities")
	_, err := backuptest.RunRestore(t.Context(), newOptions(old.GetRootKeyFile()))
	require.NoError(t, err)
	require.NoError(t, old.Update(func(directory *provision.Directory) error {
		return directory.RevokeCredential(provision.AdminCredential)
	}))
	backuptest.RequireRefusal(t.Context(), t, newOptions(old.GetRootKeyFile()), "--accept-identities")
}
