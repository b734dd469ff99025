# Migration
