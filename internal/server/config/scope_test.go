package config

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
)

func TestEveryRecordTypeHasAReadRule(t *testing.T) {
	const accountID = "cards:1"
	posting := evidence.Posting{DebitAccountID: accountID, CreditAccountID: "shop:1"}
	record := &evidence.Record{
		Transfer: evidence.Transfer{Postings: []evidence.Posting{posting}}, Opening: evidence.Opening{AccountID: accountID}, Hold: &evidence.Hold{Posting: posting},
		Release: &evidence.Release{DebitAccountID: accountID}, Update: &evidence.AccountUpdate{AccountID: accountID},
		HoldUpdate: &evidence.HoldUpdate{DebitAccountID: accountID},
	}
	owner, other := &Scope{ReadPrefixes: []string{"cards:"}}, &Scope{ReadPrefixes: []string{"loans:"}}
	// These types name no account.
	isReadableByType := map[evidence.RecordType]bool{evidence.TypeKeyChange: true, evidence.TypeStateRoot: true, evidence.TypeStateSecret: false, evidence.TypeAdminAction: false}
	for record.Type = 1; record.Type != 0; record.Type++ {
		if strings.HasPrefix(record.Type.String(), "unknown") {
			continue
		}
		isReadable, isListed := isReadableByType[record.Type]
		require.Equal(t, isReadable || !isListed, owner.CanReadRecord(record), "type=%s needs a case in CanReadRecord", record.Type)
		require.Equal(t, isReadable, other.CanReadRecord(record), "type=%s", record.Type)
		require.True(t, new(Scope).CanReadRecord(record), "type=%s", record.Type)
	}
}

func TestEachPostingMustBeWithinTheScope(t *testing.T) {
	record := &evidence.Record{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Postings: []evidence.Posting{
		{DebitAccountID: "a", CreditAccountID: "b"}, {DebitAccountID: "c", CreditAccountID: "d"},
	}}}
	require.False(t, (&Scope{ReadPrefixes: []string{"a", "b"}}).CanReadRecord(record))
	require.True(t, (&Scope{ReadPrefixes: []string{"a", "d"}}).CanReadRecord(record))
	require.False(t, (&Scope{DebitPrefixes: []string{"a", "b", "c"}}).CanReverse(record))
	require.False(t, (&Scope{CreditPrefixes: []string{"a", "b", "d"}}).CanReverse(record))
	require.True(t, (&Scope{DebitPrefixes: []string{"b", "d"}, CreditPrefixes: []string{"a", "c"}}).CanReverse(record))
}

// A release without scopes refuses a credentials file with unknown fields, but ignores them in the identities of a backup.
func TestEarlierReleaseRestoresNoLimitedCredential(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials.json")
	credential := Credential{Name: "cards", Identity: "cards", Roles: []Role{RolePost}, TokenSHA256: GetDigest(nil), Scope: Scope{DebitPrefixes: []string{"cards:"}}}
	require.NoError(t, WriteJSON(path, CredentialsFile{Version: FormatVersion, Credentials: []Credential{credential}}, SecretMode))
	encoded, err := ReadIdentities(path)
	require.NoError(t, err)
	var earlier struct {
		Grants []any `json:"grants"`
	}
	require.NoError(t, json.Unmarshal(encoded, &earlier))
	require.Empty(t, earlier.Grants)
	identities, err := DecodeIdentities(encoded)
	require.NoError(t, err)
	require.Equal(t, []Grant{{Name: "cards", Identity: "cards", Roles: []Role{RolePost}, Scope: credential.Scope}}, identities.LimitedGrants)
}
