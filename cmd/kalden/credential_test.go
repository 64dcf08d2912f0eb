package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/server/config"
)

func TestNewPostingIdentityMustBeExplicit(t *testing.T) {
	t.Parallel()
	directory := "--directory=" + filepath.Join(t.TempDir(), "bank")
	runKalden(t, "init", directory, "--node", "n1,a,127.0.0.1:7400", "--gateway", "g1,127.0.0.1:7401")
	created := runKaldenJSON(t, "credential", "create", "cards-1", directory, "--identity=card-payments", "--roles=post,read", "--certificate")
	require.Subset(t, created, map[string]any{"identity": "card-payments", "is_new_identity": true})
	requireKaldenFailure(t, `The existing identities are ["admin" "card-payments"]`, "credential", "create", "cards-2", directory, "--roles=post")
	for _, misspelt := range []string{"Card_Payments", "card-payment", "card-paymnets", "cart-payments", "card-payments2"} {
		requireKaldenFailure(t, `existing identity "card-payments"`, "credential", "create", "cards-2", directory, "--roles=post", "--identity", misspelt)
	}
	requireKaldenFailure(t, `identity="card-payments" exists`, "credential", "create", "carts", directory, "--roles=post", "--identity=card-payments", "--new-identity")
	runKalden(t, "credential", "create", "carts", directory, "--roles=post", "--identity=cart-payments", "--new-identity")
	for _, identity := range []string{"shop-1", "shop-2"} {
		runKalden(t, "credential", "create", identity, directory, "--roles=post", "--identity", identity)
	}
	requireKaldenFailure(t, `name="cards-0" does not exist`, "credential", "rotate", "cards-0", "cards-2", directory)
	requireKaldenFailure(t, `name="admin" exists`, "credential", "rotate", "cards-1", "admin", directory)

	require.Subset(t, runKaldenJSON(t, "credential", "rotate", "cards-1", "cards-2", directory),
		map[string]any{"identity": "card-payments", "is_new_identity": false, "roles": []any{"post", "read"}, "use_certificate": true})
	runKalden(t, "credential", "revoke", "cards-1", directory)
	runKalden(t, "credential", "revoke", "cards-2", directory)
	require.Regexp(t, `- +card-payments +none`, runKalden(t, "credential", "list", directory))
	requireKaldenFailure(t, "so it needs --identity", "credential", "create", "card-payments", directory, "--roles=post")
	require.Equal(t, false, runKaldenJSON(t, "credential", "create", "card-payments", directory, "--roles=post", "--identity=card-payments")["is_new_identity"])
}

func TestPrefixesAreValidatedAndSurviveRotation(t *testing.T) {
	t.Parallel()
	directory := "--directory=" + filepath.Join(t.TempDir(), "bank")
	runKalden(t, "init", directory, "--node", "n1,a,127.0.0.1:7400", "--gateway", "g1,127.0.0.1:7401")
	for flag, expectedError := range map[string]string{
		"--debit-prefixes=": `--debit-prefixes="" must have a value`, "--credit-prefixes=fees:,": `credit_prefixes[1]=""`, "--read-prefixes=cards:*": `read_prefixes[0]="cards:*"`,
		"--credit-prefixes=*,fees:": `credit_prefixes[0]="*"`,
	} {
		requireKaldenFailure(t, expectedError, "credential", "create", "cards-1", directory, "--identity=cards", "--roles=post", "--debit-prefixes=cards:", flag)
	}
	output := runKalden(t, "credential", "create", "cards-1", directory, "--identity=cards", "--roles=post,audit", "--debit-prefixes=cards:, fees:", "--credit-prefixes=*", "--read-prefixes=cards:")
	require.Contains(t, output, "Its credits are NOT limited")
	require.Contains(t, output, "the roles [audit]")
	runKalden(t, "credential", "grant", "cards-1", directory, "--roles=read")
	runKalden(t, "credential", "rotate", "cards-1", "cards-2", directory, "--read-prefixes=fees:")
	require.Regexp(t, `cards-1 .* debit=cards:,fees: credit=\* read=cards:\ncards-2 .* debit=cards:,fees: credit=\* read=fees:\n`, runKalden(t, "credential", "list", directory))
}

// initCredentialDirectory returns the flag of a new directory. No process starts.
func initCredentialDirectory(t *testing.T) string {
	directory := "--directory=" + filepath.Join(t.TempDir(), "bank")
	runKalden(t, "init", directory, "--node", "n1,a,127.0.0.1:7400", "--gateway", "g1,127.0.0.1:7401")
	return directory
}

func TestGrantOfRolePostNeedsTheIdentity(t *testing.T) {
	t.Parallel()
	directory := initCredentialDirectory(t)
	runKalden(t, "credential", "create", "payments-2026", directory, "--identity=payments", "--roles=post")
	runKalden(t, "credential", "create", "payments-2027", directory, "--roles=read")
	runKalden(t, "credential", "rotate", "payments-2027", "payments-2028", directory)
	for _, name := range []string{"payments-2027", "payments-2028"} {
		requireKaldenFailure(t, "so it needs --identity", "credential", "grant", name, directory, "--roles=post")
		requireKaldenFailure(t, `has identity="payments-2027", not "payments"`, "credential", "grant", name, directory, "--roles=post", "--identity=payments")
	}
	runKalden(t, "credential", "create", "payment", directory, "--roles=read")
	requireKaldenFailure(t, `resembles the existing identity "payments"`, "credential", "grant", "payment", directory, "--roles=post", "--identity=payment")
	requireKaldenFailure(t, `resembles the existing identity "payments"`, "credential", "create", "payment-2", directory, "--roles=post", "--identity=payment")
	runKalden(t, "credential", "grant", "payments-2027", directory, "--roles=post", "--identity=payments-2027")

	runKalden(t, "credential", "create", "reader", directory, "--identity=payments", "--roles=read")
	runKalden(t, "credential", "grant", "reader", directory, "--roles=post")
}

func TestUnlimitedAccessMustBeAskedForBesidePrefixes(t *testing.T) {
	t.Parallel()
	directory := initCredentialDirectory(t)
	create := []string{"credential", "create", directory, "--identity=cards"}
	requireKaldenFailure(t, "so it needs --debit-prefixes", append(create, "cards-1", "--roles=post,read", "--credit-prefixes=fees:", "--read-prefixes=fees:")...)
	requireKaldenFailure(t, "so it needs --read-prefixes", append(create, "cards-1", "--roles=post,read", "--debit-prefixes=*", "--credit-prefixes=fees:")...)
	require.Subset(t, runKaldenJSON(t, append(create, "cards-1", "--roles=post,read,force", "--debit-prefixes=cards:")...),
		map[string]any{"debit_prefixes": []any{"cards:"}, "credit_prefixes": []any{"cards:"}, "read_prefixes": []any{"cards:"}})

	requireKaldenFailure(t, "is limited to debit=cards: credit=cards: read=cards:", append(create, "cards-2", "--roles=post,read")...)
	require.NotContains(t, runKaldenJSON(t, append(create, "cards-2", "--roles=post,read", "--debit-prefixes=*", "--credit-prefixes=*", "--read-prefixes=*")...), "debit_prefixes")
	requireKaldenFailure(t, "so it needs --debit-prefixes", "credential", "rotate", "cards-2", "cards-3", directory, "--read-prefixes=cards:")

	runKalden(t, append(create, "cards-3", "--roles=read", "--read-prefixes=cards:")...)
	runKalden(t, append(create, "cards-4", "--roles=read", "--read-prefixes=*")...)
	for _, name := range []string{"cards-3", "cards-4"} {
		requireKaldenFailure(t, "it could debit every account", "credential", "grant", name, directory, "--roles=post")
	}
}

func TestNullPrefixesAreRefused(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "credentials.json")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{"version": 1, "credentials": [{"name": "a", "identity": "a", "roles": ["post"], "debit_prefixes": null, "token_sha256": %q}]}`,
		config.GetDigest(nil)), 0o600))
	_, err := config.LoadCredentialsFile(path)
	require.ErrorContains(t, err, "debit_prefixes has 0 prefixes")
}
