package main

// Opt-in faults that leave members' disks without a free byte. They need root, to mount a small file system for each.

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

const roomySize = "size=8g" // more than the reserve and any run's data; only what is used takes memory

// fillDisks fills the disks of some of a group's members, the primary first, and later frees them. The group must serve
// while only one is full, and all must recover without a restart.
func (s *scene) fillDisks(count int) (err error) {
	members := []Process{s.a, s.b, s.c}
	if err := s.kill(members...); err != nil {
		return err
	}
	for _, p := range members {
		if err := s.mountMemory(p); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, s.unmountMemory(p)) }()
	}
	status, err := s.run.recover(s.ctx)
	if err != nil {
		return err
	}
	victims := status.members(s.a.Group)[:count]
	for _, p := range victims {
		var space syscall.Statfs_t
		err = errors.Join(err, syscall.Statfs(p.DataDir, &space), resize(p, fmt.Sprint("size=", (space.Blocks-space.Bfree+16)*uint64(space.Bsize))))
	}
	if sleep(s.ctx, 8*time.Second); err == nil && count == 1 && !s.run.awaitWrites(s.ctx, failoverLimit) {
		err = fmt.Errorf("%w: %s takes no writes, though only %s is full", errNoRecovery, s.a.Group, victims[0].Name)
	}
	for _, p := range victims {
		err = errors.Join(err, resize(p, roomySize))
	}
	_, trouble := s.run.recover(s.ctx)
	return errors.Join(err, trouble)
}

func resize(p Process, size string) error {
	return syscall.Mount("", p.DataDir, "", syscall.MS_REMOUNT, size)
}

func copyFiles(from, to string) error {
	if output, err := exec.Command("cp", "-a", "--sparse=always", from+"/.", to).CombinedOutput(); err != nil {
		return fmt.Errorf("cp: %w: %s", err, output)
	}
	return nil
}

// mountMemory moves a stopped node's files to a file system of their own, under the same path.
func (s *scene) mountMemory(p Process) error {
	aside := p.DataDir + ".aside"
	if err := s.ownDisk(p); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(p.DataDir, aside), os.Mkdir(p.DataDir, 0o700)); err != nil {
		return err
	}
	if err := syscall.Mount("tmpfs", p.DataDir, "tmpfs", 0, roomySize+",mode=700"); err != nil {
		return errors.Join(err, os.Remove(p.DataDir), os.Rename(aside, p.DataDir))
	}
	if err := copyFiles(aside, p.DataDir); err != nil {
		return errors.Join(err, syscall.Unmount(p.DataDir, 0), os.Remove(p.DataDir), os.Rename(aside, p.DataDir))
	}
	return os.RemoveAll(aside)
}

// unmountMemory stops the node, and puts its files back.
func (s *scene) unmountMemory(p Process) error {
	aside := p.DataDir + ".aside"
	status, err := s.Cluster.status(s.ctx)
	err = errors.Join(err, s.kill(filter(status.Processes, func(q Process) bool { return q.Name == p.Name && q.PID != 0 })...))
	return errors.Join(err, copyFiles(p.DataDir, aside), syscall.Unmount(p.DataDir, syscall.MNT_DETACH), os.Remove(p.DataDir), os.Rename(aside, p.DataDir))
}
