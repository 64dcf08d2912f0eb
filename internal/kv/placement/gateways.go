package placement

import (
	"time"

	"github.com/tidwall/btree"

	"github.com/kalden/kalden/internal/network/protocol"
)

// Intervals, before protocol.Timing is applied.
const (
	// AnnouncementInterval is the time between two calls of Client.AnnounceGateway.
	AnnouncementInterval = 500 * time.Millisecond
	// gatewayDiscoveryDuration is how long a new leader waits for the first announcements.
	gatewayDiscoveryDuration = 3 * AnnouncementInterval
	announcementValidity     = 4 * AnnouncementInterval
)

// Gateway describes the current state of a gateway, which only the leader's memory holds.
type Gateway struct {
	Name string `json:"name"`
	Rack string `json:"rack,omitempty"`
	// Node names the node that shares the gateway's machine, or is empty.
	Node string `json:"node,omitempty"`
	// URL and IsDown are set by the leader.
	URL    string `json:"url,omitempty"`
	IsDown bool   `json:"is_down,omitempty"`
	// StartTime is the gateway's wall clock when it started, in nanoseconds. It is zero in the first
	// announcement, which has no Problem although the gateway is not ready.
	StartTime uint64 `json:"start_time,omitempty"`
	// Problem is why the gateway is not ready, or empty.
	Problem string        `json:"problem,omitempty"`
	Tails   TailCount     `json:"tails,omitzero"`
	Rates   TransferRates `json:"rates,omitzero"`
}

// TransferRates counts the results of a gateway per second.
type TransferRates struct {
	Committed int `json:"committed"`
	// Refused includes cancelled and invalid transfers.
	Refused int `json:"refused"`
	// Retry counts the results that the client must repeat.
	Retry int `json:"retry"`
}

// TailCount is the number of evidence tails after the first ChangeCount changes. It is zero before the first.
type TailCount struct {
	Count       int `json:"count"`
	ChangeCount int `json:"change_count"`
}

// GatewayList holds the gateways that have run and are not removed, in name order.
type GatewayList struct {
	Gateways []Gateway `json:"gateways"`
	// IsComplete is false while a new leader may not have heard from every running gateway.
	IsComplete bool `json:"is_complete"`
}

type announcement struct {
	Gateway
	expiryTime time.Duration
}

// AnnouncementAnswer describes the other gateways to one of them.
type AnnouncementAnswer struct {
	// GatewayRank is the number of preferred racks that can lead and precede that of the gateway, or nil if that is unknown.
	GatewayRank *int `json:"gateway_rank,omitempty"`
	// PeerTransferRate is the highest TransferRates.Committed of another running gateway.
	PeerTransferRate int `json:"peer_transfer_rate,omitempty"`
	// StoredRacks is what a recovery of placement restores.
	StoredRacks RackPreference `json:"stored_racks,omitzero"`
	// Colocations lists the running gateways that share a machine with a registered node, in name order, the
	// recipient included. It is a hint: a new leader omits some for up to an AnnouncementInterval, and an earlier release all.
	Colocations []Colocation `json:"colocations,omitempty"`
}

// Colocation pairs a gateway with the node on its machine.
type Colocation struct {
	Gateway string `json:"gateway"`
	// URL is empty until the gateway has checked in.
	URL     string `json:"url,omitempty"`
	IsReady bool   `json:"is_ready,omitempty"`
	Node    Node   `json:"node"`
}

func (g *Gateway) isReady() bool { return g.StartTime != 0 && g.Problem == "" }

// AnnounceGateway tells the placement leader that gateway is running.
func (c Client) AnnounceGateway(gateway Gateway) (AnnouncementAnswer, error) {
	result, err := c.executeRequest(protocol.KindRead, request{Action: actionAnnounceGateway, Gateway: gateway})
	return result.AnnouncementAnswer, err
}

// ListGateways returns the gateways of the cluster.
func (c Client) ListGateways() (GatewayList, error) {
	result, err := c.executeRequest(protocol.KindRead, request{Action: actionListGateways})
	return result.Gateways, err
}

func (l *leader) handleAnnouncement(gateway Gateway) {
	l.announcements.Set(gateway.Name, announcement{gateway, l.host.GetTime() + l.timing.Apply(announcementValidity)})
	if gateway.Tails.ChangeCount > l.announcedTails.ChangeCount {
		l.announcedTails = gateway.Tails
	}
}

func (l *leader) answerAnnouncement(gateway Gateway) AnnouncementAnswer {
	answer := AnnouncementAnswer{GatewayRank: l.getGatewayRank(gateway.Rack), StoredRacks: l.rackPreference, Colocations: l.listColocations()}
	for _, peer := range l.announcements.Values() {
		if peer.Name != gateway.Name && !l.isGatewayDown(peer.Name) {
			answer.PeerTransferRate = max(answer.PeerTransferRate, peer.Rates.Committed)
		}
	}
	return answer
}

func (l *leader) listColocations() (colocations []Colocation) {
	for _, announced := range l.announcements.Values() {
		if registered, found := l.registry.byName.Get(announced.Node); found && !l.isGatewayDown(announced.Name) {
			process, _ := l.processes.entries.Get(announced.Name)
			colocations = append(colocations, Colocation{Gateway: announced.Name, URL: process.URL, IsReady: announced.isReady(), Node: registered.Node})
		}
	}
	return colocations
}

// isGatewayDown is false while a new leader may not have heard from a running gateway.
func (l *leader) isGatewayDown(name string) bool {
	announced, found := l.announcements.Get(name)
	return found && l.host.GetTime() >= announced.expiryTime || !found && l.clock >= l.timing.Apply(gatewayDiscoveryDuration)
}

func (l *leader) listGateways() GatewayList {
	var gateways btree.Map[string, Gateway]
	for _, announced := range l.announcements.Values() {
		if !l.isGatewayDown(announced.Name) {
			gateways.Set(announced.Name, announced.Gateway)
		}
	}
	for _, entry := range l.processes.entries.Values() {
		if entry.IsGateway {
			gateway, _ := gateways.Get(entry.Name)
			gateway.Name, gateway.URL, gateway.IsDown = entry.Name, entry.URL, l.isGatewayDown(entry.Name)
			gateways.Set(entry.Name, gateway)
		}
	}
	return GatewayList{Gateways: gateways.Values(), IsComplete: l.clock >= l.timing.Apply(gatewayDiscoveryDuration)}
}
