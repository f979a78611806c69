package main

// Opt-in faults that lose a data group for good, and repair the cluster as docs/operate/disasters.md says.

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// checkLossIsJudged refuses to lose a group beside anything that the checks could not tell from a violation.
func checkLossIsJudged(chosen []fault, workloads []workload) error {
	has := func(prefix string) bool {
		return slices.ContainsFunc(chosen, func(f fault) bool { return strings.HasPrefix(f.name, prefix) })
	}
	if has("lose-group") && (has("swap-group") || len(workloads) != 1 || workloads[0].name != "survive") {
		return errors.New("lose-group wants the survive workload and no other, and no swap-group")
	}
	return nil
}

// lose destroys a data group's three disks, forms it again and accepts the loss. With no prelude, the other groups
// count as untouched.
func (s *scene) lose(before prelude) error {
	group := s.a.Group
	if group == "catalog" {
		group = pick(s.rng, s.run.groups)
	}
	if s.op.Groups = []string{group}; before != nil {
		s.op.Groups = s.run.groups
	}
	members := s.status.members(group)
	hosts, err := s.run.askers[0].hostsOf(s.ctx, group)
	if err != nil {
		return err
	}
	commands, err := s.formingCommands(members)
	if err != nil {
		return err
	}

	repaired := s.run.survival.announceLoss(group)
	defer repaired()
	sleep(s.ctx, between(s.rng, 300*time.Millisecond, time.Second))
	var doomed []Process
	if before != nil {
		defer s.run.hushed.Store(false)
		if doomed, err = before(s, group); err != nil {
			return err
		}
	}
	loss := &Op{Workload: "survive", Kind: "loss", Outcome: OK, Groups: []string{group}, Start: s.run.history.now()}
	if err := s.kill(append(doomed, members...)...); err != nil {
		return err
	}
	loss.Killed = s.run.history.now()
	// From here on data is gone, so a failure cannot count as a fault that was never injected.
	err = s.repairLoss(members, commands, doomed, hosts)
	s.run.history.add(loss)
	if err == nil {
		sleep(s.ctx, between(s.rng, 0, time.Second))
		if s.run.hushed.Load() { // Let the successor commit with the others before they hear of the router's time.
			sleep(s.ctx, 3*time.Second)
			s.run.hushed.Store(false)
		}
		_, err = s.run.recover(s.ctx)
	}
	if repaired(); err == nil {
		err = s.run.survival.audit(s.ctx, loss)
	}
	if err != nil && !errors.Is(err, errNoRecovery) {
		err = fmt.Errorf("%w: %w", errNoRecovery, err)
	}
	return err
}

// formingCommands returns each member's own command line, with --new-group.
func (s *scene) formingCommands(members []Process) (commands []*exec.Cmd, err error) {
	for _, p := range members {
		line, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.PID))
		if err != nil {
			return nil, err
		}
		words := filter(strings.Split(string(line), "\x00"), func(word string) bool { return word != "" && word != "--new-group" })
		if len(words) == 0 {
			return nil, fmt.Errorf("%s has ended", p.Name)
		}
		command := exec.Command(words[0], append(words[1:], "--new-group")...)
		command.SysProcAttr, command.Env = ownProcessGroup(), s.wrongClock(p)
		commands = append(commands, command)
	}
	return commands, nil
}

// repairLoss ends with the new members running under `cluster start`, which cannot itself form a group. They change
// hands either before the loss is accepted or after.
func (s *scene) repairLoss(members []Process, commands []*exec.Cmd, dead []Process, hosts string) error {
	stopByHand := func() {
		for _, command := range filter(commands, func(c *exec.Cmd) bool { return c.Process != nil }) {
			command.Process.Kill()
			command.Wait()
		}
	}
	defer stopByHand()
	if err := errors.Join(s.wall.heal(), s.start(s.ctx, dead...)); err != nil {
		return err
	}
	sleep(s.ctx, between(s.rng, 0, 3*time.Second))
	for i, p := range members {
		output, err := os.OpenFile(filepath.Join(s.dir, "logs", p.Name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		defer output.Close()
		commands[i].Stdout, commands[i].Stderr = output, output
		if err := errors.Join(s.emptyDisk(p), setMark(p, markGone, image{})); err != nil {
			return err
		}
	}
	for _, command := range commands {
		if err := command.Start(); err != nil {
			return err
		}
	}
	if !poll(s.ctx, s.run.recoveryLimit, 50*time.Millisecond, func() bool { return len(filter(members, isReady)) == len(members) }) {
		return fmt.Errorf("%s did not form again", members[0].Group)
	}
	if s.rng.IntN(2) == 0 {
		stopByHand()
		return errors.Join(s.start(s.ctx, members...), s.acceptLoss(hosts))
	}
	err := s.acceptLoss(hosts)
	sleep(s.ctx, between(s.rng, 0, 2*time.Second))
	stopByHand()
	return errors.Join(err, s.start(s.ctx, members...))
}

func isReady(p Process) bool {
	reply, err := (&http.Client{Timeout: time.Second}).Get(p.HTTP + "/ready")
	if err != nil {
		return false
	}
	reply.Body.Close()
	return reply.StatusCode == http.StatusOK
}

// acceptLoss repeats the command, as an operator would, through the routers that are running.
func (s *scene) acceptLoss(hosts string) (err error) {
	awake := filter(s.run.askers, func(c *Client) bool {
		router := s.status.routers()[c.number]
		return !s.killed[router.Name] && !slices.Contains(s.paused, router)
	})
	if !poll(s.ctx, s.run.recoveryLimit, 200*time.Millisecond, func() bool {
		err = pick(s.rng, awake).admin(s.ctx, time.Minute, &bson.M{}, bson.E{Key: "addShard", Value: hosts}, bson.E{Key: "acceptDataLoss", Value: true})
		if err != nil {
			log.Printf("        accepting the loss: %v", err)
		}
		return err == nil
	}) {
		return fmt.Errorf("the loss was not accepted: %w", err)
	}
	return nil
}

// hostsOf returns what addShard was given for the group.
func (c *Client) hostsOf(ctx context.Context, group string) (string, error) {
	var listed struct {
		Shards []struct {
			Name string `bson:"_id"`
			Host string
		}
	}
	if err := c.admin(ctx, time.Minute, &listed, bson.E{Key: "listShards", Value: 1}); err != nil {
		return "", err
	}
	for _, shard := range listed.Shards {
		if shard.Name == group {
			return shard.Host, nil
		}
	}
	return "", fmt.Errorf("listShards lacks %s", group)
}
