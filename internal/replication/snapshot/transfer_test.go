package snapshot

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

// transferTest is the Rows, the Recipient and the Destination of one transfer, whose chunks have one byte each.
type transferTest struct {
	world    *simworld.World
	loop     *simworld.Process
	sender   *Sender
	receiver *Receiver
	transfer *Transfer
	// countCopies returns how often the network delivers the next message.
	countCopies func() int

	unread     []byte
	installed  [][]byte
	closeCount int
	outcomes   []bool
}

func startTransferTest(seed uint64, content []byte, countCopies func() int) *transferTest {
	c, tick := &transferTest{world: simworld.New(seed), unread: content, countCopies: countCopies}, 0
	c.loop = c.world.NewProcess("node")
	environment := &Environment{
		Loop: c.loop, Pacer: background.NewPacer(c.loop), ChunkBytes: MaxChunkBytes,
		GetTick: func() int { return tick }, CheckRead: func(_ string, err error) bool { return err == nil },
	}
	c.sender, c.receiver = NewSender(environment), NewReceiver(environment, nil)
	eventloop.Repeat(c.loop, 50*time.Millisecond, func() {
		tick++
		c.sender.HandleTick()
		c.sender.FillWindow()
		c.receiver.HandleTick()
	})
	c.loop.Post(func() {
		c.transfer = c.sender.StartTransfer(Offer{Recipient: c, Rows: c, Weight: 1, Jobs: environment.ChooseQueue(1)})
	})
	return c
}

func (c *transferTest) sendMessage(deliver func()) {
	for range c.countCopies() {
		c.loop.After(time.Millisecond, deliver)
	}
}

func (c *transferTest) AppendChunk(buffer []byte, _ int) ([]byte, bool, error) {
	buffer, c.unread = append(buffer, c.unread[0]), c.unread[1:]
	return buffer, len(c.unread) == 0, nil
}

func (c *transferTest) Close()         { c.closeCount++ }
func (c *transferTest) IsActive() bool { return true }
func (c *transferTest) IsUrgent() bool { return false }

func (c *transferTest) SendPart(part []byte, _ bool) {
	c.sendMessage(func() { c.receiver.HandlePart(c, part) })
}

func (c *transferTest) FinishTransfer(_, isInstalled bool) {
	c.outcomes = append(c.outcomes, isInstalled)
}

func (c *transferTest) CheckOffer([]byte) (*protocol.Descriptor, Status) {
	return &protocol.Descriptor{}, StatusContinue
}

func (c *transferTest) InstallSnapshot(staged *Incoming, done func(Status)) {
	chunks, _ := staged.TakeRows()
	c.installed = append(c.installed, bytes.Join(chunks, nil))
	done(StatusInstalled)
}

func (c *transferTest) SendReply(body []byte, _ Status) {
	c.sendMessage(func() {
		if len(c.outcomes) == 0 {
			c.sender.HandleReply(c.transfer, body)
			c.sender.FillWindow()
		}
	})
}

var testContent = []byte("more chunks than fit into the window of unanswered parts")

func TestLostAndDuplicatedMessagesChangeNoChunk(t *testing.T) {
	for seed := range uint64(20) {
		var c *transferTest
		c = startTransferTest(seed, testContent, func() int { return [...]int{0, 1, 1, 1, 1, 1, 1, 1, 2, 2}[c.world.GetRandom().IntN(10)] })
		c.world.RunFor(time.Minute)
		require.Equal(t, [][]byte{testContent}, c.installed, "seed=%d", seed)
		require.Len(t, c.outcomes, 1)
		require.Equal(t, 1, c.closeCount)
	}
}

func TestBothSidesAbandonTransferOnCutLink(t *testing.T) {
	messageCount := 0
	c := startTransferTest(1, testContent, func() int {
		if messageCount++; messageCount > 20 {
			return 0
		}
		return 1
	})
	c.world.RunFor(time.Second)
	require.True(t, c.receiver.IsReceiving())
	c.world.RunFor(time.Minute)
	require.False(t, c.receiver.IsReceiving())
	require.Empty(t, c.installed)
	require.Equal(t, []bool{false}, c.outcomes)
	require.Equal(t, 1, c.closeCount)
}
