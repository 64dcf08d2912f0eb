package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/server/config"
	servernode "github.com/kalden/kalden/internal/server/node"
	"github.com/kalden/kalden/internal/testing/faults"
)

const diskImageBytes = 16 << 30

// GetDisk implements faults.Disks.
func (c *Cluster) GetDisk(node string) faults.Disk {
	anchors, err := filepath.Glob(filepath.Join(c.local.GetLayout().GetNodeDirectory(node), "*.anchor")) // A node has one.
	c.reportFailure(err)
	return faults.Disk{FS: vfs.Default, DataDirectory: c.local.FindProcess(node).DataDirectory, AnchorFile: strings.Join(anchors, "")}
}

// EraseData implements faults.Disks.
func (c *Cluster) EraseData(node string) { c.reportFailure(c.local.FindProcess(node).EraseData()) }

// EraseMemory implements faults.Disks.
func (c *Cluster) EraseMemory(nodes ...string) {
	for _, process := range c.findProcesses(nodes) {
		c.recordChange(process.Name)
		c.reportFailure(servernode.RemoveVolatileFile(process.DataDirectory))
	}
}

// CopyData implements faults.Disks.
func (c *Cluster) CopyData(node string) faults.Image {
	process := c.local.FindProcess(node)
	if process.IsRunning() {
		process.Kill()
		defer c.StartProcesses(node)
	}
	// Tables are immutable, so they are linked. A link also keeps the identity of the owner file.
	copyData := func(source, destination string, keepsFileIDs bool) {
		c.reportFailure(copyDirectory(source, destination, func(path string) bool {
			return filepath.Ext(path) == ".sst" || keepsFileIDs && path == "owner.json"
		}))
	}
	directory, latentNode := fmt.Sprint(process.DataDirectory, ".copy-", c.loop.Now().Nanoseconds()), c.damage.latentNode
	copyData(process.DataDirectory, directory, true)
	return faults.Image{
		Restore: func(keepsFileIDs bool) {
			c.damage.latentNode = latentNode // The copy has the damage of its time.
			copyData(directory, process.DataDirectory, keepsFileIDs)
		},
		Discard: func() { c.reportFailure(os.RemoveAll(directory)) },
	}
}

// copyDirectory replaces destination. Files for whose relative path isLinked returns true become hard links.
func copyDirectory(source, destination string, isLinked func(path string) bool) error {
	return errors.Join(os.RemoveAll(destination), fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		from, to := filepath.Join(source, path), filepath.Join(destination, path)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(to, config.DirectoryMode)
		case isLinked(path):
			return os.Link(from, to)
		}
		return vfs.Copy(vfs.Default, from, to)
	}))
}

// mountedCluster adds faults.SlowDisks.
type mountedCluster struct{ *Cluster }

func (c mountedCluster) DelayDisk(node string, _ time.Duration) (undo func()) {
	directory := c.local.FindProcess(node).DataDirectory
	c.reportFailure(runTool("fsfreeze", "--freeze", directory))
	return func() { c.reportFailure(runTool("fsfreeze", "--unfreeze", directory)) }
}

// MountDisks moves each node to a loop-mounted file system of its own, and replaces the injector by one
// with faults.SlowDisks. It needs root on Linux. Call UnmountDisks after the nodes have stopped.
func (c *Cluster) MountDisks() error {
	c.CallInjector(func(*faults.Injector) { c.injector = faults.NewInjector(mountedCluster{c}, c.options) })
	for _, node := range c.local.Nodes {
		node.Kill()
		directory, image, previous := node.DataDirectory, node.DataDirectory+".image", node.DataDirectory+".previous"
		err := errors.Join(os.Rename(directory, previous), os.Mkdir(directory, config.DirectoryMode),
			runTool("mkfs.ext4", "-q", "-E", "lazy_itable_init=0", image, fmt.Sprint(diskImageBytes>>10, "k")))
		if err == nil {
			err = runTool("mount", "-o", "loop", image, directory)
		}
		if err != nil {
			return err
		}
		c.mountedDirectories = append(c.mountedDirectories, directory)
		if err := errors.Join(os.CopyFS(directory, os.DirFS(previous)), node.Start(), c.local.WaitUntilHealthy(c.ctx)); err != nil {
			return err
		}
	}
	return nil
}

// UnmountDisks undoes MountDisks.
func (c *Cluster) UnmountDisks() (err error) {
	for _, directory := range c.mountedDirectories {
		err = errors.Join(err, runTool("umount", directory))
	}
	return err
}

func runTool(name string, args ...string) error {
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", name, args, err, output)
	}
	return nil
}
