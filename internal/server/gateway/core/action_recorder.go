package core

import "github.com/kalden/kalden/internal/domain/adminlog"

// StartActionRecorder starts the gateway's one recorder. Call it on the loop, or before the loop runs.
func (c *Core) StartActionRecorder(gatewayName string, store adminlog.Store, savedActions []adminlog.PendingAction) *adminlog.Recorder {
	options := c.Recovery.options
	c.actionRecorder = adminlog.NewRecorder(adminlog.Options{
		Loop: c.Loop, Logger: options.Logger, Timing: c.Timing, Ledger: c.Ledger, Transactions: c.Transactions, GatewayName: gatewayName,
		Store: store, SavedActions: savedActions, Network: options.Network, Nodes: c.Recovery, Signer: options.RecordSigner,
	})
	return c.actionRecorder
}
