package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/base/wait"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/testing/faults"
)

const backupDirectory = "backup"

type location struct{ tiles.Directory }

func (l location) ListFiles() (paths []string) {
	// The writer may remove a directory during the walk, which then has no files.
	_ = fs.WalkDir(os.DirFS(string(l.Directory)), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (c *Cluster) getPath(name string) string {
	return filepath.Join(string(c.local.GetLayout()), name)
}

func (c *Cluster) getBinary() string { return c.local.Gateways[0].Command[0] }

func (c *Cluster) newCommand(args ...string) *devcluster.Process {
	return &devcluster.Process{Name: "kalden " + args[0], Command: append([]string{c.getBinary()}, args...), LogFile: c.getPath(args[0] + ".log")}
}

func (c *Cluster) startBackupCommand(args ...string) faults.Command {
	command := c.newCommand(slices.Concat([]string{"backup"}, args, []string{"--cluster", c.local.GetClusterFile()})...)
	c.commands = append(c.commands, command)
	c.reportFailure(command.Start())
	return command
}

func (c *Cluster) stopBackup() {
	c.injector.Backup.IsSupervised = false
	devcluster.KillProcesses(c.commands)
}

// ReplaceLocation implements faults.Backups.
func (c *Cluster) ReplaceLocation() faults.Location {
	directory := c.getPath(backupDirectory)
	c.reportFailure(errors.Join(os.RemoveAll(directory), os.Mkdir(directory, config.DirectoryMode)))
	return location{tiles.Directory(directory)}
}

// StartWriter implements faults.Backups.
func (c *Cluster) StartWriter() faults.Command {
	return c.startBackupCommand("run", c.getPath(backupDirectory))
}

// copyBackup links tiles and segments, which never change in place. A link to the lock file would
// let the writer of destination exclude that of source.
func copyBackup(source, destination string) error {
	return copyDirectory(source, destination, func(path string) bool { return strings.Contains(path, "/") })
}

// StartCopyWriter implements faults.Backups.
func (c *Cluster) StartCopyWriter() faults.Command {
	directory := c.getPath(backupDirectory + "-copy")
	c.reportFailure(copyBackup(c.getPath(backupDirectory), directory))
	return c.startBackupCommand("run", directory, "--no-attach")
}

// StartDetach implements faults.Backups.
func (c *Cluster) StartDetach(isLost bool) faults.Command {
	if isLost {
		return c.startBackupCommand("detach", "--lost")
	}
	return c.startBackupCommand("detach", c.getPath(backupDirectory))
}

// RestoreBackup destroys the cluster if it has a backup, and lets two restores race. Exactly one
// must create a cluster, which extends the last checkpoint and passes an audit.
func (c *Cluster) RestoreBackup() error {
	checkpointFile, topologyFile, layout := c.getPath("last-checkpoint"), c.getPath("restored-topology.json"), c.local.GetLayout()
	var hasBackup bool
	if c.CallInjector(func(*faults.Injector) { hasBackup = len(c.commands) > 0 }); !hasBackup {
		return nil
	}
	if err := wait.PollUntilSuccess(c.ctx, pollInterval, repairTimeout, func() error { return c.verifyBackup(checkpointFile) }); err != nil {
		return err
	}
	c.CallInjector(func(*faults.Injector) {
		c.stopBackup()
		c.local.Stop()
		for _, node := range c.ListNodes() {
			c.EraseData(node)
		}
	})
	topology, err := layout.ReadTopology()
	topology.Seeds = nil
	if err := errors.Join(err, config.WriteJSON(topologyFile, topology, config.PublicMode)); err != nil {
		return err
	}
	directories, results := []string{c.getPath("restored-1"), c.getPath("restored-2")}, make(chan error)
	for _, directory := range directories {
		command := c.newCommand("restore", c.getPath(backupDirectory), "--directory", directory, "--assume-stopped",
			"--root-key", layout.GetRootKeyFile(), "--checkpoint", checkpointFile, "--topology", topologyFile)
		go func() { results <- command.Run(c.ctx) }()
	}
	err = errors.Join(<-results, <-results)
	directories = slices.DeleteFunc(directories, func(directory string) bool {
		_, err := os.Stat(directory)
		return err != nil
	})
	if len(directories) != 1 {
		return errors.Join(fmt.Errorf("two overlapping restores created clusters=%v, expected one", directories), err)
	}
	restored, err := devcluster.Start(c.ctx, devcluster.Options{Directory: directories[0], Binary: c.getBinary(), Resources: c.local.Resources})
	if err != nil {
		return err
	}
	defer restored.Stop()
	return c.newCommand("audit", "--cluster", restored.GetClusterFile()).Run(c.ctx)
}

// verifyBackup writes the newest checkpoint to checkpointFile. It fails until the writer has attached, and
// repaired every lost file.
func (c *Cluster) verifyBackup(checkpointFile string) error {
	directory := c.getPath(backupDirectory)
	if status, err := backupformat.ReadStatus(tiles.Directory(directory)); !status.IsAttached {
		return errors.Join(fmt.Errorf("the backup with status=%+v is not attached", status), err)
	}
	settings, loadErr := config.LoadCluster(c.local.GetClusterFile())
	signed, err := c.client.Evidence.GetCheckpoint(c.ctx, &kaldenv1.GetCheckpointRequest{Wait: true})
	if err := errors.Join(loadErr, err, os.WriteFile(checkpointFile, []byte(signed.GetCheckpoint()), config.PublicMode)); err != nil {
		return err
	}
	return c.newCommand("backup", "verify", directory, "--key", settings.EvidenceKeyFile, "--checkpoint", checkpointFile).Run(c.ctx)
}
