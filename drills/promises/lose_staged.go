package main

// What may be done just before a group is lost. Random load seldom leaves that group as the only one that knows
// something, so two of these arrange it.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
)

// A prelude returns the processes that are to die with the group, and be started again at once. Its cuts end then too.
// Any other that it kills or pauses stays so until the loss has been accepted, so it must leave a router to do that.
type prelude func(s *scene, group string) (doomed []Process, err error)

// stallCommits stops commits at any of their steps, by pausing and killing routers and primaries.
func (s *scene) stallCommits(group string) (doomed []Process, err error) {
	others := filter(s.all, func(p Process) bool { return p.State == "primary" && p.Group != group })
	if s.rng.IntN(2) == 0 { // Commits pile up at whichever round needs this primary.
		slow := pick(s.rng, append(others, s.status.members(group)[0]))
		err = s.pause(slow)
		sleep(s.ctx, between(s.rng, 0, 300*time.Millisecond))
		s.resume()
		sleep(s.ctx, between(s.rng, 0, 10*time.Millisecond))
	}
	routers := s.status.routers()
	s.rng.Shuffle(len(routers), func(i, j int) { routers[i], routers[j] = routers[j], routers[i] })
	var paused []Process
	switch s.rng.IntN(4) {
	case 0:
		doomed = routers
	case 1:
		doomed = routers[:1]
	default:
		paused = routers[1:]
	}
	if s.rng.IntN(4) == 0 {
		doomed = append(doomed, pick(s.rng, others))
	}
	s.op.Status += fmt.Sprintf(" killed=%d paused=%d", len(doomed), len(paused))
	return doomed, errors.Join(err, s.pause(paused...))
}

// hideRefusals has the group refuse transactions that a second group has prepared, while no router reaches both. Each
// would take a token from the one to the other. Those tokens are then taken to a third group.
func (s *scene) hideRefusals(group string) ([]Process, error) {
	v, routers := s.run.survival, s.status.routers()
	others := filter(s.run.groups, func(other string) bool { return other != group })
	if len(others) < 2 {
		return nil, errors.New("it needs three groups")
	}
	order, chosen := s.rng.Perm(len(others)), s.rng.IntN(len(routers))
	second := others[order[0]]
	from, to, elsewhere := v.fixedHomeIn(group), v.fixedHomeIn(second), v.fixedHomeIn(others[order[1]])
	var links []link
	for i, router := range routers {
		unreachable := second
		if i == chosen {
			unreachable = group
		}
		links = append(links, linksOf(router, s.status.members(unreachable), true, true)...)
	}

	var opened, ended sync.WaitGroup
	var taken atomic.Bool
	cut := make(chan struct{})
	for range 4 {
		first, firstErr := s.connectTo(chosen)
		rival, rivalErr := s.connectTo((chosen + 1) % len(routers))
		if err := errors.Join(firstErr, rivalErr); err != nil {
			close(cut)
			return nil, err
		}
		token := v.mint(s.ctx, first, from)
		opened.Add(1)
		isOpen := sync.OnceFunc(opened.Done)
		ended.Go(func() {
			defer first.disconnect()
			defer isOpen()
			v.carry(s.ctx, first, bson.M{"_id": token, "home": from}, to, func() { isOpen(); <-cut })
		})
		ended.Go(func() {
			defer rival.disconnect()
			<-cut
			if poll(s.ctx, patience, 100*time.Millisecond, func() bool {
				return v.carry(s.ctx, rival, bson.M{"_id": token, "home": from}, elsewhere, func() {}).Outcome == OK
			}) {
				taken.Store(true)
			}
		})
	}
	opened.Wait()
	err := s.wall.cut(links)
	close(cut)
	if ended.Wait(); err == nil && !taken.Load() {
		err = errors.New("no token was taken to the third group")
	}
	return routers[chosen : chosen+1], err
}

// readAhead has the group answer snapshots at a time that is far ahead of all the others' clocks. The one router that
// knows that time is dead until the group's successor has taken writes, and the snapshots then go on.
func (s *scene) readAhead(group string) ([]Process, error) {
	if s.faketime == "" || s.run.clockError != 0 {
		return nil, errors.New("it needs --faketime and --clock-error 0")
	}
	chosen := s.rng.IntN(len(s.status.routers()))
	router := s.status.routers()[chosen]
	var pong struct{ OperationTime bson.Timestamp }
	if err := s.run.askers[chosen].admin(s.ctx, patience, &pong, bson.E{Key: "ping", Value: 1}); err != nil {
		return nil, err
	}
	ahead := pick(s.rng, []time.Duration{10 * time.Minute, 55 * time.Minute, 65 * time.Minute, 40 * 24 * time.Hour})
	s.op.Status += fmt.Sprintf(" %s ahead by %v", router.Name, ahead)

	s.run.hushed.Store(true) // The probes' drivers would carry the time to the other routers.
	island := append(s.status.members(group), router)
	mainland := filter(s.all, func(p Process) bool { return !slices.Contains(island, p) })
	var links []link
	for _, p := range island {
		links = append(links, linksOf(p, mainland, true, true)...)
	}
	setClocks := func(offset time.Duration) (err error) {
		for _, p := range island {
			err = errors.Join(err, s.run.setClock(s.clockFile(p), offset))
		}
		return err
	}
	sleep(s.ctx, 200*time.Millisecond)
	if err := errors.Join(s.wall.cut(links), setClocks(time.Until(time.Unix(int64(pong.OperationTime.T), 0))+ahead)); err != nil {
		return nil, err
	}
	sleep(s.ctx, 1500*time.Millisecond) // A process reads its clock's error once a second.
	for range 6 {
		c, err := s.connectTo(chosen)
		if err != nil {
			return nil, err
		}
		s.run.survival.strays.Go(func() {
			defer c.disconnect()
			s.run.survival.snapshot(s.ctx, c, s.run.survival.recent())
		})
	}
	sleep(s.ctx, time.Second)
	return nil, errors.Join(s.kill(router), setClocks(0))
}

func (s *scene) connectTo(router int) (*Client, error) {
	return s.run.connect("survive", 0, majority, options.Client().ApplyURI(s.run.uri).Hosts[router])
}

func (c *Client) disconnect() { within(context.Background(), time.Second, c.driver.Disconnect) }
