package transport

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSegmentsOfTheCurrentConnectionAreCounted(t *testing.T) {
	issuer := newAuthority(t)
	sender, receiver := issuer.newNode(t, listenLoopback(t)).startNetwork(t), issuer.newNode(t, listenLoopback(t)).startNetwork(t)
	require.Zero(t, sender.CountTraffic(receiver.name))
	for range 20 {
		sender.Send(receiver.name, []byte("frame"))
		receiveValue(t, receiver.events)
	}
	counts := sender.CountTraffic(receiver.name)
	require.InDelta(t, 23, counts.SentCount-counts.LostCount, 3, "the handshake adds a few")
	sender.Send(receiver.name, make([]byte, 100_000))
	receiveValue(t, receiver.events)
	require.InDelta(t, 105_000, receiver.CountTraffic(sender.name).ByteCount, 5000)
}

func TestRetransmissionOfReceivedSegmentIsNoLoss(t *testing.T) {
	issuer := newAuthority(t)
	sender, receiver := issuer.newNode(t, listenLoopback(t)).startNetwork(t), issuer.newNode(t, listenLoopback(t)).startNetwork(t)
	sender.Send(receiver.name, []byte("frame"))
	receiveValue(t, receiver.events)
	sender.mutex.Lock()
	socket := sender.peers[receiver.name].current.polled.raw
	sender.mutex.Unlock()
	setAcceptedSize := func(byteCount uint32) {
		filter := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: byteCount}
		require.NoError(t, socket.Control(func(descriptor uintptr) {
			require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &filter}))
		}))
	}
	// The sender misses the acknowledgement, and receives that of its retransmission.
	setAcceptedSize(0)
	sender.Send(receiver.name, []byte("frame"))
	receiveValue(t, receiver.events)
	require.Eventually(t, func() bool { return sender.CountTraffic(receiver.name).LostCount > 0 }, 5*time.Second, time.Millisecond)
	setAcceptedSize(math.MaxUint32)
	require.Eventually(t, func() bool {
		var retransmittedCount uint32
		_ = socket.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				retransmittedCount = info.Total_retrans
			}
		})
		return sender.CountTraffic(receiver.name).LostCount < retransmittedCount
	}, 5*time.Second, time.Millisecond)
}

func TestRetransmissionTimeoutIsBelowDefaultOfTCP(t *testing.T) {
	issuer := newAuthority(t)
	sender, receiver := issuer.newNode(t, listenLoopback(t)).startNetwork(t), issuer.newNode(t, listenLoopback(t)).startNetwork(t)
	sender.Send(receiver.name, []byte("frame"))
	receiveValue(t, receiver.events)
	for local, remote := range map[*endpoint]*endpoint{sender: receiver, receiver: sender} {
		var microseconds int
		var err error
		require.NoError(t, local.getConnection(remote.name).polled.raw.Control(func(descriptor uintptr) {
			microseconds, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
		}))
		if errors.Is(err, unix.ENOPROTOOPT) {
			t.Skip("the kernel lacks TCP_RTO_MIN_US")
		}
		require.NoError(t, err)
		// The kernel rounds up to a tick, which is at most 10 ms.
		require.InDelta(t, min(local.options.Timing.Apply(minRetransmissionTimeout), 200*time.Millisecond).Microseconds(), microseconds, 10_000)
	}
}
