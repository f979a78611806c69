package main

import (
	"encoding/binary"
	"math"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// What two right answers to a query must have in common.
type sameness int

const (
	sameOrder sameness = iota
	// In any order, as may be the items of their arrays.
	sameSet
	// The server may choose which documents to give.
	sameCount
)

func digest(answer []bson.Raw, same sameness) uint64 {
	if same == sameCount {
		return uint64(len(answer))
	}
	values := make([]bson.RawValue, len(answer))
	for i, document := range answer {
		values[i] = bson.RawValue{Type: bson.TypeEmbeddedDocument, Value: document}
	}
	return digestAll(values, same)
}

func digestAll(values []bson.RawValue, same sameness) uint64 {
	parts := make([]uint64, len(values))
	for i, value := range values {
		parts[i] = digestValue(value, same)
	}
	if same == sameSet {
		slices.Sort(parts)
	}
	return combine(parts)
}

// A count may be an integer of either width.
func digestValue(value bson.RawValue, same sameness) uint64 {
	switch value.Type {
	case bson.TypeArray:
		return digestAll(must(value.Array().Values()), same)
	case bson.TypeEmbeddedDocument:
		var parts []uint64
		for _, field := range must(value.Document().Elements()) {
			parts = append(parts, hash([]byte(field.Key())), digestValue(field.Value(), same))
		}
		return combine(parts)
	case bson.TypeInt32, bson.TypeInt64:
		return math.Float64bits(float64(value.AsInt64()))
	default:
		return hash(value.Value) + uint64(value.Type)
	}
}

func combine(parts []uint64) uint64 {
	return hash(must(binary.Append(nil, binary.LittleEndian, parts)))
}
