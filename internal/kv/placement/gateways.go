package placement

import (
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
)

// Intervals, before protocol.Timing is applied.
const (
	// AnnouncementInterval is the time between two calls of Client.AnnounceGateway.
	AnnouncementInterval = time.Second
	// gatewayDiscoveryDuration is how long a new leader waits for the first announcements.
	gatewayDiscoveryDuration = 2 * AnnouncementInterval
	announcementValidity     = 5 * AnnouncementInterval
)

// Gateway describes a running gateway. Gateways have no durable state, so only the leader's memory lists them.
type Gateway struct {
	Name string `json:"name"`
	// Problem is why the gateway is not ready, or empty.
	Problem string    `json:"problem,omitempty"`
	Tails   TailCount `json:"tails,omitzero"`
}

// TailCount is the number of evidence tails after the first ChangeCount changes. It is zero before the first.
type TailCount struct {
	Count       int `json:"count"`
	ChangeCount int `json:"change_count"`
}

// GatewayList holds the gateways that have announced themselves recently, in name order.
type GatewayList struct {
	Gateways []Gateway `json:"gateways"`
	// IsComplete is false while a new leader may not have heard from every running gateway.
	IsComplete bool `json:"is_complete"`
}

type announcement struct {
	Gateway
	expiryTime time.Duration
}

// AnnounceGateway tells the placement leader that gateway is running.
func (c Client) AnnounceGateway(gateway Gateway) error {
	_, err := c.executeRequest(protocol.KindRead, request{Action: actionAnnounceGateway, Gateway: gateway})
	return err
}

// ListGateways returns the running gateways.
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

func (l *leader) listGateways() GatewayList {
	list := GatewayList{IsComplete: l.clock >= l.timing.Apply(gatewayDiscoveryDuration)}
	for _, announced := range l.announcements.Values() {
		if l.host.GetTime() < announced.expiryTime {
			list.Gateways = append(list.Gateways, announced.Gateway)
		} else {
			l.announcements.Delete(announced.Name)
		}
	}
	return list
}
