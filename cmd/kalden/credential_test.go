package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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
	require.Equal(t, false, runKaldenJSON(t, "credential", "create", "card-payments", directory, "--roles=post")["is_new_identity"])
}

func TestPrefixesAreValidatedAndSurviveRotation(t *testing.T) {
	t.Parallel()
	directory := "--directory=" + filepath.Join(t.TempDir(), "bank")
	runKalden(t, "init", directory, "--node", "n1,a,127.0.0.1:7400", "--gateway", "g1,127.0.0.1:7401")
	for flag, expectedError := range map[string]string{
		"--debit-prefixes=": "debit_prefixes has 0 prefixes", "--credit-prefixes=fees:,": `credit_prefixes[1]=""`, "--read-prefixes=cards:*": `read_prefixes[0]="cards:*"`,
	} {
		requireKaldenFailure(t, expectedError, "credential", "create", "cards-1", directory, "--identity=cards", "--roles=post", flag)
	}
	output := runKalden(t, "credential", "create", "cards-1", directory, "--identity=cards", "--roles=post,audit", "--debit-prefixes=cards:, fees:", "--read-prefixes=cards:")
	require.Contains(t, output, "Its credits are NOT limited")
	require.Contains(t, output, "the roles [audit]")
	runKalden(t, "credential", "grant", "cards-1", directory, "--roles=read")
	runKalden(t, "credential", "rotate", "cards-1", "cards-2", directory, "--read-prefixes=fees:")
	require.Regexp(t, `cards-1 .* debit=cards:,fees: read=cards:\ncards-2 .* debit=cards:,fees: read=fees:\n`, runKalden(t, "credential", "list", directory))
}
