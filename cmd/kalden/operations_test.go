//go:build cluster

package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/operations/devcluster/devclustertest"
	"github.com/kalden/kalden/internal/server/config"
)

// operationLedger runs operations with request keys, and keeps the commands that must give the same output after a restore.
type operationLedger struct {
	t        *testing.T
	commands []string
}

// commitOperation returns the transfer ID.
func (l *operationLedger) commitOperation(command string) string {
	command += fmt.Sprint(" --request-key=operation-", len(l.commands))
	l.commands = append(l.commands, command)
	return runKaldenJSON(l.t, strings.Fields(command)...)["transfer_id"].(string)
}

func (l *operationLedger) refuseOperation(reason, command string) {
	command += fmt.Sprint(" --request-key=operation-", len(l.commands))
	l.commands = append(l.commands, command)
	requireKaldenFailure(l.t, "reason="+reason, strings.Fields(command)...)
}

func (l *operationLedger) addRead(command string, expected map[string]any) {
	l.commands = append(l.commands, command)
	require.Subset(l.t, runKaldenJSON(l.t, strings.Fields(command)...), expected, command)
}

func (l *operationLedger) repeatCommands() (outputs []string) {
	for _, command := range l.commands {
		stdout, stderr, _ := captureKalden(l.t, strings.Fields(command)...)
		outputs = append(outputs, command+"\n"+stdout+stderr)
	}
	return outputs
}

// startAmountChanges leaves a partly reversed transfer, an updated hold and a blocked amount. The result takes each to its bound.
func (l *operationLedger) startAmountChanges(keyFlag string) (continueChanges func()) {
	runKalden(l.t, "account", "open", "erin", "--currency=EUR")
	paymentID := l.commitOperation("transfer --posting=cash-eur,erin,1000,EUR --posting=cash-eur,bob,30,EUR")
	refundID := l.commitOperation("transfer reverse " + paymentID + " --amounts=0,10 --value-date=2027-02-01")
	l.commitOperation("transfer reverse " + paymentID + " --amounts=600,5")
	holdID := l.commitOperation("hold create erin bob 50 EUR --expires-in=1h")
	increaseID := l.commitOperation("hold update " + holdID + " --amount=80")
	l.commitOperation("hold update " + holdID + " --amount=80")
	blockID := l.commitOperation("account update erin --blocked-amount=300 --reference=order-17")
	l.refuseOperation("REVERSAL_EXCEEDS_AMOUNT", "transfer reverse "+paymentID+" --amounts=600,0")
	l.addRead("transfer show "+paymentID, map[string]any{"reversed_amounts": []any{"600", "15"}})
	for recordID, text := range map[string]string{refundID: "1000,20", increaseID: "to 80 minor units", blockID: "order-17"} {
		require.Contains(l.t, runKalden(l.t, "verify", writeTemporaryFile(l.t, runKalden(l.t, "evidence", "receipt", recordID)), keyFlag), text)
	}
	return func() {
		l.refuseOperation("REVERSAL_EXCEEDS_AMOUNT", "transfer reverse "+paymentID+" --amounts=0,16")
		l.commitOperation("transfer reverse " + paymentID + " --amounts=0,15")
		l.refuseOperation("INSUFFICIENT_FUNDS", "hold update "+holdID+" --amount=101")
		l.commitOperation("hold update " + holdID + " --amount=100")
		l.commitOperation("hold capture " + holdID)
		l.addRead("hold show "+holdID, map[string]any{"state": "CAPTURED", "amount": "100", "captured_amount": "100"})
		l.addRead("account show erin", map[string]any{"balance": "300", "blocked_amount": "300", "available": "0"})
	}
}

// TestOperationsSurviveRestore leaves accounts, holds and reversals in each state, and continues them in a restored cluster.
func TestOperationsSurviveRestore(t *testing.T) {
	runWithEachRestore(t, checkOperationsSurviveRestore)
}

func checkOperationsSurviveRestore(t *testing.T, restore restoreFunction) {
	old := devclustertest.Start(t, devcluster.Options{NodeCount: 1, GatewayCount: 1})
	selectCluster(t, old.GetClusterFile())
	settings, err := config.LoadCluster(old.GetClusterFile())
	require.NoError(t, err)
	keyFlag := "--key=" + settings.EvidenceKeyFile
	runModellingGuide(t, old.GetClusterFile())

	l := &operationLedger{t: t}
	runKalden(t, "account", "open", "carol", "--currency=EUR", "--overdraft-limit=1000")
	runKalden(t, "account", "open", "dave", "--currency=EUR", "--allow-negative")
	importID := l.commitOperation("transfer dave carol 5 EUR --original-time=1999-12-31T23:00:00Z")
	expiredID := l.commitOperation("hold create carol bob 1 EUR --expires-in=1s")
	pendingID := l.commitOperation("hold create carol bob 100 EUR --expires-in=1h --reference=hotel")
	captureID := l.commitOperation("hold capture " + pendingID + " --amount=30 --final-capture=false")
	capturedID := l.commitOperation("hold create carol bob 10 EUR --expires-in=1h")
	l.commitOperation("hold capture " + capturedID)
	voidedID := l.commitOperation("hold create carol bob 20 EUR --expires-in=1h")
	voidID := l.commitOperation("hold void " + voidedID)
	reversalID := l.commitOperation("transfer reverse " + captureID)
	l.refuseOperation("ALREADY_REVERSED", "transfer reverse "+captureID)
	l.refuseOperation("HOLD_VOIDED", "hold capture "+voidedID)
	l.commitOperation("account update dave --overdraft-limit=2 --status=frozen")
	pastTimestamp := runKaldenJSON(t, "account", "show", "carol")["timestamp"].(string)
	updateID := l.commitOperation("account update carol --status=debits-frozen")
	l.commitOperation("transfer carol bob 2000 EUR --force")
	waitUntil(t, "the hold has expired", func() bool { return runKaldenJSON(t, "account", "show", "carol")["held"] == "70" })
	for holdID, state := range map[string]string{expiredID: "EXPIRED", pendingID: "PENDING", capturedID: "CAPTURED", voidedID: "VOIDED"} {
		l.addRead("hold show "+holdID, map[string]any{"state": state})
	}
	l.addRead("transfer show "+captureID, map[string]any{"hold_id": pendingID, "reversed_by": reversalID, "reference": "hotel"})
	l.addRead("transfer show "+reversalID, map[string]any{"reverses": captureID})
	l.addRead("transfer show "+importID, map[string]any{"reversed_by": "0"})
	l.addRead("account show carol --timestamp="+pastTimestamp, map[string]any{"status": "OPEN", "balance": "-5"})
	timestamp := runKaldenJSON(t, "account", "show", "carol")["timestamp"].(string)
	l.addRead("account show carol --timestamp="+timestamp, map[string]any{"status": "DEBITS_FROZEN", "balance": "-2005", "available": "-1075"})
	l.addRead("account show dave --timestamp="+timestamp, map[string]any{"status": "FROZEN", "allow_negative": false, "overdraft_limit": "2"})
	l.addRead("account show payroll-2027-01 --timestamp="+timestamp, map[string]any{"status": "CLOSED"})
	l.addRead("account entries carol", nil)
	for recordID, text := range map[string]string{pendingID: "Hold, not a payment", captureID: "of which 70 stay held", voidID: "by a hold_void", updateID: "DEBITS_FROZEN"} {
		require.Contains(t, runKalden(t, "verify", writeTemporaryFile(t, runKalden(t, "evidence", "receipt", recordID)), keyFlag), text)
	}
	continueAmountChanges := l.startAmountChanges(keyFlag)
	expectedOutputs := l.repeatCommands()
	require.Subset(t, runKaldenJSON(t, "audit"), map[string]any{"consistent": true})

	backupDirectory, newDirectory := t.TempDir(), filepath.Join(t.TempDir(), "restored")
	runKalden(t, "backup", "run", "--once", backupDirectory)
	old.Stop()
	restore(t, old, backupDirectory, newDirectory)
	selectCluster(t, devclustertest.Start(t, devcluster.Options{Directory: newDirectory}).GetClusterFile())
	require.True(t, slices.ContainsFunc(expectedOutputs, func(output string) bool { return strings.Contains(output, "Replayed") }))
	require.Equal(t, expectedOutputs, l.repeatCommands())

	l.refuseOperation("ALREADY_REVERSED", "transfer reverse "+captureID)
	continueAmountChanges()
	l.refuseOperation("HOLD_EXPIRED", "hold void "+expiredID)
	l.refuseOperation("ACCOUNT_FROZEN", "transfer bob dave 1 EUR")
	l.refuseOperation("ACCOUNT_CLOSED", "transfer bob payroll-2027-01 1 EUR")
	l.commitOperation("account update dave --status=open")
	l.refuseOperation("IMPORT_OUT_OF_ORDER", "transfer carol dave 1 EUR --force --original-time=2000-01-01T00:00:00Z")
	l.commitOperation("hold capture " + pendingID)
	l.addRead("hold show "+pendingID, map[string]any{"state": "CAPTURED", "captured_amount": "100"})
	l.addRead("account show carol", map[string]any{"balance": "-2075", "held": "0"})
	require.Subset(t, runKaldenJSON(t, "audit"), map[string]any{"consistent": true})
	exportDirectory := t.TempDir()
	runKalden(t, "evidence", "export", "--no-wait", "--output", exportDirectory)
	require.Subset(t, runKaldenJSON(t, "verify", exportDirectory, keyFlag), map[string]any{
		"hold_count": 7.0, "hold_update_count": 4.0, "release_count": 3.0, "forced_count": 3.0, "update_count": 8.0,
	})
}

func TestOperationCommandsRejectBadArguments(t *testing.T) {
	t.Parallel()
	requireKaldenFailure(t, `"expires-in" not set`, "hold", "create", "a", "b", "1", "EUR")
	requireKaldenFailure(t, "[overdraft-limit status blocked-amount] is required", "account", "update", "a")
	requireKaldenFailure(t, "expected open, debits_frozen, frozen or closed", "account", "update", "a", "--status=blocked")
	requireKaldenFailure(t, "12.50", "hold", "capture", "1", "--amount=12.50")
}

func TestGrantAddsRolesAndKeepsTheToken(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "bank")
	runKalden(t, "init", "--directory", directory, "--node=node-1,a,127.0.0.1:7400", "--gateway=gateway-1,127.0.0.1:7401")
	runKalden(t, "credential", "create", "fees", "--directory", directory, "--identity=fees", "--roles=post")
	gatewayFile := filepath.Join(directory, "gateways/gateway-1/credentials.json")
	before, err := config.LoadCredentialsFile(gatewayFile)
	require.NoError(t, err)
	requireKaldenFailure(t, `"forced" is not one of`, "credential", "grant", "fees", "--directory", directory, "--roles=read,forced")
	runKalden(t, "credential", "grant", "fees", "--directory", directory, "--roles=force,post")
	after, err := config.LoadCredentialsFile(gatewayFile)
	require.NoError(t, err)
	before.Credentials[1].Roles = []config.Role{config.RolePost, config.RoleForce}
	require.Equal(t, before, after)
}
