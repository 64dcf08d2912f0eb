package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/kalden/kalden/internal/network/versions"
)

const helloMagic = "kalden"

// ErrIncompatiblePeer reports that two processes share no wire version that the cluster may use.
var ErrIncompatiblePeer = errors.New("incompatible releases")

var errOutdatedPeer = errors.New("the cluster version has risen above the peer's wire version: upgrade the peer")

// hello is what each side sends after the TLS handshake: helloMagic, then each field as 2 bytes. Before
// versions.Negotiation it ended after latest. Its layout never changes again.
type hello struct {
	latest, oldest versions.Version
	// cluster is the result of Tracker.GetKnown.
	cluster versions.Version
}

func newHello(tracker *versions.Tracker) hello {
	return hello{latest: versions.Latest, oldest: versions.Oldest, cluster: tracker.GetKnown()}
}

func (h hello) encodeHello() []byte {
	encoded := []byte(helloMagic)
	for _, version := range []versions.Version{h.latest, h.oldest, h.cluster} {
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(version))
	}
	return encoded
}

func readHello(stream io.Reader) (hello, error) {
	var start [len(helloMagic) + 2]byte
	if _, err := io.ReadFull(stream, start[:]); err != nil {
		return hello{}, fmt.Errorf("receive wire version: %w", err)
	}
	latest := versions.Version(binary.BigEndian.Uint16(start[len(helloMagic):]))
	if string(start[:len(helloMagic)]) != helloMagic {
		return hello{}, fmt.Errorf("peer sent hello=%q, which is not the node protocol", start[:])
	}
	if latest < versions.Negotiation {
		return hello{}, fmt.Errorf("%w: peer has wire version=%d, which cannot run beside version=%d of this binary: stop all processes, and upgrade the peer", ErrIncompatiblePeer, latest, versions.Latest)
	}
	var rest [2]versions.Version
	if err := binary.Read(stream, binary.BigEndian, &rest); err != nil {
		return hello{}, fmt.Errorf("receive wire version: %w", err)
	}
	return hello{latest: latest, oldest: rest[0], cluster: rest[1]}, nil
}

// negotiateVersion fails unless both sides support the cluster version. While neither knows one, the
// cluster may have the oldest version of either. Both sides reach the same verdict.
func negotiateVersion(own, peer hello) error {
	version := max(own.cluster, peer.cluster, min(own.oldest, peer.oldest))
	var remedy string
	switch {
	case own.latest < version:
		remedy = "upgrade this process"
	case peer.latest < version:
		remedy = "upgrade the peer"
	case max(own.oldest, peer.oldest) > version:
		remedy = "stop all processes before the upgrade, or first upgrade them to a release that supports both"
	default:
		return nil
	}
	return fmt.Errorf("%w: peer supports wire versions %d to %d and this binary %d to %d, but the cluster has version=%d: %s",
		ErrIncompatiblePeer, peer.oldest, peer.latest, own.oldest, own.latest, version, remedy)
}

// exchangeHello returns the peer's latest version. tracker learns the peer's cluster version, also if that
// makes the negotiation fail.
func exchangeHello(stream io.ReadWriter, tracker *versions.Tracker) (versions.Version, error) {
	own := newHello(tracker)
	if _, err := stream.Write(own.encodeHello()); err != nil {
		return 0, fmt.Errorf("send wire version: %w", err)
	}
	peer, err := readHello(stream)
	if err != nil {
		return 0, err
	}
	tracker.ObserveVersion(peer.cluster)
	return peer.latest, negotiateVersion(own, peer)
}
